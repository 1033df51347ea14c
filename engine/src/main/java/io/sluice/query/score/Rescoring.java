package io.sluice.query.score;

import io.sluice.query.limit.RequestWork;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** The functions of a {@link FunctionScoreQuery} in one shard. If they have a {@link ScoreBound}, a higher score from its query never gives a lower result. */
public final class Rescoring {
    /** With more, each document takes long enough for a check. */
    private static final int MOST_FUNCTIONS_UNCHECKED = 16;

    /** Documents must be asked for in order. */
    public interface Cursor {
        float score(int doc, float queryScore) throws IOException;
    }

    private final Scoring scoring;
    private final @Nullable Weight[] filters;

    public Rescoring(Scoring scoring, IndexSearcher searcher) throws IOException {
        this.scoring = scoring;
        this.filters = new Weight[scoring.parts().size()];
        for (int i = 0; i < filters.length; i++) {
            Query filter = scoring.parts().get(i).filter();
            if (filter != null)
                filters[i] = searcher.createWeight(searcher.rewrite(filter), ScoreMode.COMPLETE_NO_SCORES, 1);
        }
    }

    public Cursor open(LeafReaderContext segment) throws IOException {
        return open(segment, field -> ScoreFunction.Numbers.inFile(segment.reader(), field));
    }

    public Cursor open(LeafReaderContext segment, IOFunction<String, ScoreFunction.Numbers> fields) throws IOException {
        ScoreFunction.Values[] values = new ScoreFunction.Values[filters.length];
        @Nullable MatchProbe[] applying = new MatchProbe[filters.length];
        for (int i = 0; i < values.length; i++) {
            values[i] = scoring.parts().get(i).function().open(segment.reader(), fields);
            Weight weight = filters[i];
            if (weight == null) continue;
            // An iterator would go on to its next match, and run a script on documents that the search does not find.
            applying[i] = new MatchProbe(weight.scorer(segment));
        }
        return (doc, queryScore) -> score(doc, queryScore, values, applying);
    }

    private float score(int doc, float queryScore, ScoreFunction.Values[] values, @Nullable MatchProbe[] applying)
            throws IOException {
        if (values.length > MOST_FUNCTIONS_UNCHECKED) RequestWork.checkIn();
        double folded = 1;
        double weights = 0;
        boolean any = false;
        for (int i = 0; i < values.length && !(any && scoring.fold() == Scoring.Fold.FIRST); i++) {
            MatchProbe filter = applying[i];
            if (filter != null && !filter.matches(doc)) continue;
            float weight = scoring.parts().get(i).weight();
            double value = values[i].of(doc, queryScore) * weight;
            folded = any ? scoring.fold().apply(folded, value) : value;
            weights += weight;
            any = true;
        }
        return scoring.score(queryScore, folded, weights);
    }
}
