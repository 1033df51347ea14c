package io.sluice.search.suggest;

import io.sluice.json.JsonOptions;
import java.io.IOException;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.spell.DirectSpellChecker;
import org.apache.lucene.search.spell.JaroWinklerDistance;
import org.apache.lucene.search.spell.LevenshteinDistance;
import org.apache.lucene.search.spell.LuceneLevenshteinDistance;
import org.apache.lucene.search.spell.NGramDistance;
import org.apache.lucene.search.spell.SuggestMode;
import org.apache.lucene.search.spell.SuggestWord;
import org.apache.lucene.search.spell.SuggestWordFrequencyComparator;

/** Finds the terms that are spelt like a word, by the options of a {@code term} suggester or of a {@code direct_generator}. */
final class Speller {
    private static final int MAX_INSPECTIONS = 100;
    private static final int BYTES_A_CANDIDATE = 128;

    private enum Mode {
        MISSING,
        POPULAR,
        ALWAYS
    }

    private enum Order {
        SCORE,
        FREQUENCY
    }

    private enum Distance {
        INTERNAL,
        DAMERAU_LEVENSHTEIN,
        LEVENSHTEIN,
        JARO_WINKLER,
        NGRAM
    }

    private final Mode mode;
    private final Distance distance;
    final boolean byFrequency;
    private final float accuracy;
    private final int maxEdits;
    private final int maxInspections;
    private final int prefixLength;
    private final int minWordLength;
    private final float maxTermFreq;
    private final float minDocFreq;

    Speller(JsonOptions options) {
        mode = options.choice("suggest_mode", Mode.MISSING);
        distance = options.choice("string_distance", Distance.INTERNAL);
        byFrequency = options.choice("sort", Order.SCORE) == Order.FREQUENCY;
        accuracy = (float) options.number("accuracy", 0.5);
        maxEdits = options.integer("max_edits", 2, 1, 2);
        maxInspections = options.integer("max_inspections", 5, 1, MAX_INSPECTIONS);
        prefixLength = options.integer("prefix_length", 1, 0, Integer.MAX_VALUE);
        minWordLength = options.integer("min_word_length", 4, 1, StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH);
        maxTermFreq = frequency(options, "max_term_freq", 0.01);
        minDocFreq = frequency(options, "min_doc_freq", 0);
    }

    private static float frequency(JsonOptions options, String name, double fallback) {
        float value = (float) options.number(name, fallback);
        if (value < 0 || (value >= 1 && value != (int) value))
            throw options.invalid(name, "must be a share of the documents, or a whole number of them");
        return value;
    }

    /** What finding so many takes while it lasts. */
    long workingBytes(int size) {
        return (long) BYTES_A_CANDIDATE * size * maxInspections;
    }

    SuggestWord[] near(Term word, int size, IndexReader shard) throws IOException {
        return near(word, size, shard, minDocFreq);
    }

    /** Within a phrase, a word that the shard has gives way only to ones that are far more frequent. */
    SuggestWord[] replacing(Term word, int docFreq, int size, IndexReader shard) throws IOException {
        if (mode == Mode.ALWAYS || docFreq == 0) return near(word, size, shard);
        if (mode == Mode.MISSING) return new SuggestWord[0];
        int floor = (int) (minDocFreq >= 1 ? minDocFreq : minDocFreq * shard.maxDoc());
        long least = Math.round(docFreq * Math.log(docFreq - floor) / Math.log(5) + 1);
        return least > shard.maxDoc()
                ? new SuggestWord[0]
                : near(word, size, shard, least > 0 ? (float) least : minDocFreq);
    }

    private SuggestWord[] near(Term word, int size, IndexReader shard, float leastDocs) throws IOException {
        var checker = new DirectSpellChecker();
        checker.setLowerCaseTerms(false);
        checker.setAccuracy(accuracy);
        checker.setMaxEdits(maxEdits);
        checker.setMaxInspections(maxInspections);
        checker.setMinPrefix(prefixLength);
        checker.setMinQueryLength(minWordLength);
        // The automaton of a longer word takes megabytes, and no tokenizer makes one by default.
        checker.setMaxQueryLength(StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH);
        checker.setMaxQueryFrequency(maxTermFreq);
        checker.setThresholdFrequency(leastDocs);
        if (byFrequency) checker.setComparator(new SuggestWordFrequencyComparator());
        checker.setDistance(
                switch (distance) {
                    case INTERNAL -> DirectSpellChecker.INTERNAL_LEVENSHTEIN;
                    case DAMERAU_LEVENSHTEIN -> new LuceneLevenshteinDistance();
                    case LEVENSHTEIN -> new LevenshteinDistance();
                    case JARO_WINKLER -> new JaroWinklerDistance();
                    case NGRAM -> new NGramDistance();
                });
        return checker.suggestSimilar(
                word,
                size,
                shard,
                switch (mode) {
                    case MISSING -> SuggestMode.SUGGEST_WHEN_NOT_IN_INDEX;
                    case POPULAR -> SuggestMode.SUGGEST_MORE_POPULAR;
                    case ALWAYS -> SuggestMode.SUGGEST_ALWAYS;
                });
    }
}
