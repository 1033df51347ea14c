package io.sluice.search.suggest;

import io.sluice.json.JsonOptions;
import io.sluice.search.syntax.Scalars;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.FuzzyTermsEnum;
import org.apache.lucene.search.spell.JaroWinklerDistance;
import org.apache.lucene.search.spell.LevenshteinDistance;
import org.apache.lucene.search.spell.LuceneLevenshteinDistance;
import org.apache.lucene.search.spell.NGramDistance;
import org.apache.lucene.search.spell.StringDistance;
import org.apache.lucene.search.spell.SuggestWord;
import org.apache.lucene.search.spell.SuggestWordFrequencyComparator;
import org.apache.lucene.search.spell.SuggestWordScoreComparator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** Finds the terms that are spelt like a word, by the options of a {@code term} suggester or of a {@code direct_generator}. */
final class Speller {
    private static final int MAX_INSPECTIONS = 100;
    private static final int BYTES_A_CANDIDATE = 128;
    private static final SuggestWord[] NONE = {};
    private static final Comparator<SuggestWord> WORST_FIRST = Comparator.<SuggestWord>comparingDouble(one -> one.score)
            .thenComparing((one, other) -> Scalars.compare(other.string, one.string));

    private enum Mode {
        MISSING,
        POPULAR,
        ALWAYS
    }

    private enum Order {
        SCORE,
        FREQUENCY
    }

    @SuppressWarnings("ImmutableEnumChecker") // No measure is ever changed.
    private enum Distance {
        /** The edits by which the term was found. */
        INTERNAL(null),
        DAMERAU_LEVENSHTEIN(new LuceneLevenshteinDistance()),
        LEVENSHTEIN(new LevenshteinDistance()),
        JARO_WINKLER(new JaroWinklerDistance()),
        NGRAM(new NGramDistance());

        private final @Nullable StringDistance measure;

        Distance(@Nullable StringDistance measure) {
            this.measure = measure;
        }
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

    SuggestWord[] near(Term word, int size, SuggestShard shard) throws IOException {
        return near(word, size, shard, minDocFreq);
    }

    /** Within a phrase, a word that the shard has gives way only to ones that are far more frequent. */
    SuggestWord[] replacing(Term word, int docFreq, int size, SuggestShard shard) throws IOException {
        if (mode == Mode.ALWAYS || docFreq == 0) return near(word, size, shard);
        if (mode == Mode.MISSING) return NONE;
        int docs = shard.reader().maxDoc();
        int floor = (int) (minDocFreq >= 1 ? minDocFreq : minDocFreq * docs);
        long least = Math.round(docFreq * Math.log(docFreq - floor) / Math.log(5) + 1);
        return least > docs ? NONE : near(word, size, shard, least > 0 ? (float) least : minDocFreq);
    }

    /** It chooses what Lucene's {@code DirectSpellChecker} does, which can read neither a vocabulary nor a cached count. */
    private SuggestWord[] near(Term word, int size, SuggestShard shard, float leastDocs) throws IOException {
        int length = UnicodeUtil.codePointCount(word.bytes());
        // The automaton of a longer word takes megabytes, and no tokenizer makes one by default.
        if (length < minWordLength || length > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) return NONE;
        int docs = shard.reader().maxDoc();
        int own = shard.docFreq(word);
        double commonest = maxTermFreq >= 1 ? maxTermFreq : Math.ceil(maxTermFreq * docs);
        if (own > commonest || (mode == Mode.MISSING && own > 0)) return NONE;
        int tooRare = leastDocs >= 1 ? (int) leastDocs : (int) (leastDocs * docs) - 1;
        tooRare = Math.max(tooRare, mode == Mode.POPULAR ? own : 0);
        Map<String, SuggestWord> found = new HashMap<>();
        for (int edits = 1; edits <= maxEdits && found.size() < size * maxInspections; edits++) {
            Shortlist nearest = new Shortlist(word, size * maxInspections, tooRare, shard);
            nearest.fill(edits);
            for (SuggestWord one : nearest.worstFirst) found.putIfAbsent(one.string, one);
        }
        Comparator<SuggestWord> order =
                byFrequency ? new SuggestWordFrequencyComparator() : new SuggestWordScoreComparator();
        return found.values().stream().sorted(order.reversed()).limit(size).toArray(SuggestWord[]::new);
    }

    /** The best so many terms within some edits of a word, of those that are frequent and alike enough. */
    private final class Shortlist {
        private final PriorityQueue<SuggestWord> worstFirst = new PriorityQueue<>(WORST_FIRST);
        private final Term word;
        private final int size;
        private final int tooRare;
        private final SuggestShard shard;

        Shortlist(Term word, int size, int tooRare, SuggestShard shard) {
            this.word = word;
            this.size = size;
            this.tooRare = tooRare;
            this.shard = shard;
        }

        void fill(int edits) throws IOException {
            int fixed = Math.max(prefixLength, edits - 1);
            ShardTermStates.NeighbourVisitor counting =
                    (term, likeness) -> offer(term, likeness, () -> shard.docFreq(new Term(word.field(), term)));
            if (shard.terms().visitNeighbours(new FuzzyQuery(word, edits, fixed), counting)) return;
            Terms all = MultiTerms.getTerms(shard.reader(), word.field());
            if (all == null) return;
            var near = new FuzzyTermsEnum(all, word, edits, fixed, true);
            for (BytesRef term = near.next(); term != null; term = near.next()) {
                offer(term, near.getBoost(), near::docFreq);
                near.setMaxNonCompetitiveBoost(bar());
            }
        }

        private float bar() {
            return worstFirst.size() < size ? Float.NEGATIVE_INFINITY : worstFirst.element().score;
        }

        /** Terms come in order. Whatever the distance, it is the likeness by edits that must pass the bar. */
        private void offer(BytesRef term, float likeness, IOSupplier<Integer> docFreq) throws IOException {
            if (likeness <= bar() || term.bytesEquals(word.bytes())) return;
            var one = new SuggestWord();
            one.string = term.utf8ToString();
            one.score = distance.measure == null ? likeness : distance.measure.getDistance(word.text(), one.string);
            if (one.score < accuracy) return;
            one.freq = docFreq.get();
            if (one.freq <= tooRare) return;
            worstFirst.add(one);
            if (worstFirst.size() > size) worstFirst.remove();
        }
    }
}
