package io.sluice.search.suggest;

import io.sluice.mapping.analysis.AnalyzedWord;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.suggest.Suggestion.Proposal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.Term;

/** Proposes other spellings for each word of a text by itself. */
record TermSuggester(Speller speller) implements Suggester {
    @Override
    public List<Suggestion> suggest(Basics basics, SuggestShard shard) throws IOException {
        RequestWork.claim(speller.workingBytes(basics.shardSize()));
        List<Suggestion> found = new ArrayList<>();
        for (AnalyzedWord word : shard.words(basics.text(), basics.field(), basics.analyzer())) {
            List<Proposal> options = Arrays.stream(
                            speller.near(new Term(basics.field(), word.text()), basics.shardSize(), shard))
                    .map(near -> new Proposal(near.string, near.score, near.freq, null, null, null))
                    .toList();
            found.add(new Suggestion(
                    word.text(), word.start(), word.end() - word.start(), Double.NEGATIVE_INFINITY, options));
            RequestWork.claim(found.getLast().memoryBytes());
        }
        return found;
    }

    @Override
    public Comparator<Proposal> order() {
        Comparator<Proposal> score = Comparator.comparingDouble(Proposal::score);
        Comparator<Proposal> frequency = Comparator.comparingLong(Proposal::docFreq);
        return (speller.byFrequency ? frequency.thenComparing(score) : score.thenComparing(frequency))
                .reversed()
                .thenComparing(Proposal::text);
    }
}
