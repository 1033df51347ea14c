package io.sluice.search.suggest;

import static io.sluice.compare.Dice.object;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.compare.Dice;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Techniques;
import io.sluice.search.syntax.Options;
import io.sluice.search.term.ShardTermStates;
import io.sluice.search.term.TermCache;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.spell.DirectSpellChecker;
import org.apache.lucene.search.spell.JaroWinklerDistance;
import org.apache.lucene.search.spell.NGramDistance;
import org.apache.lucene.search.spell.StringDistance;
import org.apache.lucene.search.spell.SuggestMode;
import org.apache.lucene.search.spell.SuggestWord;
import org.apache.lucene.search.spell.SuggestWordFrequencyComparator;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class SpellerTest {
    private static final List<String> LETTERS = List.of("a", "1", "c", "é", "\uFB01", "😀");
    private static final Map<String, SuggestMode> MODES = new TreeMap<>(Map.of(
            "missing", SuggestMode.SUGGEST_WHEN_NOT_IN_INDEX,
            "popular", SuggestMode.SUGGEST_MORE_POPULAR,
            "always", SuggestMode.SUGGEST_ALWAYS));
    private static final Map<String, StringDistance> DISTANCES = new TreeMap<>(Map.of(
            "internal", DirectSpellChecker.INTERNAL_LEVENSHTEIN,
            "jaro_winkler", new JaroWinklerDistance(),
            "ngram", new NGramDistance()));

    private final Dice dice = new Dice(1);
    private int proposed;

    @Test
    void itProposesWhatLuceneWouldFromVocabulariesAndFromFiles() throws IOException {
        try (var directory = new ByteBuffersDirectory();
                var writer =
                        new IndexWriter(directory, new IndexWriterConfig().setMergePolicy(NoMergePolicy.INSTANCE))) {
            for (int doc = 1; doc <= 3_000; doc++) {
                writer.addDocument(List.of(new StringField("word", word(), Field.Store.NO)));
                if (doc % 700 == 0) writer.flush();
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                TermCache kept = new TermCache(new MemoryLedger(1L << 30));
                // It counts so many terms that it stops keeping them.
                var busy = new ShardTermStates(reader);
                for (int i = 0; i < 1_000; i++) {
                    check(
                            reader,
                            dice.oneIn(4)
                                    ? busy
                                    : kept.indexTerms("index").termStates(reader, 0, new ShardPlan(Techniques.NONE)));
                }
            }
        }
        assertThat(proposed).isGreaterThan(500);
    }

    private String word() {
        return String.join("", dice.some(1, 7, () -> LETTERS.get(dice.between(0, dice.between(0, 5)))));
    }

    private void check(DirectoryReader reader, ShardTermStates terms) throws IOException {
        var lucene = new DirectSpellChecker();
        String mode = dice.among(List.copyOf(MODES.keySet()));
        String distance = dice.among(List.copyOf(DISTANCES.keySet()));
        boolean byFrequency = dice.oneIn(3);
        lucene.setLowerCaseTerms(false);
        lucene.setDistance(DISTANCES.get(distance));
        if (byFrequency) lucene.setComparator(new SuggestWordFrequencyComparator());
        lucene.setAccuracy(dice.pick(0f, 0.5f, 0.7f));
        lucene.setMaxEdits(dice.between(1, 2));
        lucene.setMaxInspections(dice.pick(1, 5));
        lucene.setMinPrefix(dice.between(0, 2));
        lucene.setMinQueryLength(dice.pick(1, 4));
        lucene.setMaxQueryFrequency(dice.pick(0.001f, 0.5f, 3f));
        lucene.setThresholdFrequency(dice.pick(0f, 0f, 0.001f, 2f));
        var options = object(
                "suggest_mode", mode,
                "string_distance", distance,
                "sort", byFrequency ? "frequency" : "score",
                "accuracy", lucene.getAccuracy(),
                "max_edits", lucene.getMaxEdits(),
                "max_inspections", lucene.getMaxInspections(),
                "prefix_length", lucene.getMinPrefix(),
                "min_word_length", lucene.getMinQueryLength(),
                "max_term_freq", lucene.getMaxQueryFrequency(),
                "min_doc_freq", lucene.getThresholdFrequency());
        var shard = new SuggestShard(Schema.of(Json.object(), Json.object()), reader, terms, _ -> true, (_, _) -> "");
        Term typed = new Term("word", word());
        int size = dice.pick(1, 3, 20);
        List<String> found = shown(new Speller(Options.of("term", options)).near(typed, size, shard));
        assertThat(found)
                .as("%s by %s", typed, options)
                .isEqualTo(shown(lucene.suggestSimilar(typed, size, reader, MODES.get(mode))));
        proposed += found.size();
    }

    private static List<String> shown(SuggestWord[] words) {
        return Arrays.stream(words)
                .map(word -> word.string + " " + word.score + " " + word.freq)
                .toList();
    }
}
