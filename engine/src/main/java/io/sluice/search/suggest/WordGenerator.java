package io.sluice.search.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.analysis.AnalyzedWord;
import io.sluice.search.syntax.Options;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.spell.SuggestWord;
import org.jspecify.annotations.Nullable;

/**
 * A {@code direct_generator}: the words that one word of a phrase may have been meant as.
 *
 * @param before the analyzer that the word goes through first, if any
 * @param after the one that each finding goes through
 */
record WordGenerator(
        String field,
        int size,
        Speller speller,
        @Nullable String before,
        @Nullable String after) {
    /**
     * @param likeness to what was typed, up to 1
     * @param promise that times its share of the field, by which the few to try are chosen
     */
    record Candidate(String word, double likeness, double promise) {}

    static WordGenerator parse(JsonNode definition) {
        JsonOptions options = Options.of("direct_generator", definition);
        var generator = new WordGenerator(
                options.requireText("field"),
                options.integer("size", 5, 1, Suggester.MAX_SIZE),
                new Speller(options),
                options.text("pre_filter"),
                options.text("post_filter"));
        options.finish();
        return generator;
    }

    /** @param changedLikeness that of a finding which the last analyzer changes */
    List<Candidate> candidates(String typed, double changedLikeness, SuggestShard shard) throws IOException {
        List<AnalyzedWord> filtered = before == null ? List.of() : shard.words(typed, field, before);
        Term term =
                new Term(field, filtered.isEmpty() ? typed : filtered.getLast().text());
        long words = shard.reader().getSumTotalTermFreq(field);
        List<Candidate> found = new ArrayList<>();
        for (SuggestWord near : speller.replacing(term, shard.docFreq(term), size, shard)) {
            double promise = near.score
                    * ((double) (shard.totalTermFreq(new Term(field, near.string)) + 1) / (double) (words + 1));
            if (after == null) {
                found.add(new Candidate(near.string, near.score, promise));
                continue;
            }
            for (AnalyzedWord word : shard.words(near.string, field, after)) {
                boolean same = word.increment() > 0 && word.text().equals(near.string);
                found.add(new Candidate(word.text(), same ? near.score : changedLikeness, promise));
            }
        }
        return found;
    }
}
