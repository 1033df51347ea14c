package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Matcher;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;

/** Some of a shard's documents. */
@FunctionalInterface
interface Selection {
    Members open(LeafReaderContext segment) throws IOException;

    /** Those in one segment. Ask in document order. */
    @FunctionalInterface
    interface Members {
        boolean contains(int doc) throws IOException;

        /** Drops the others from the batch. */
        default void keep(MatchBatch batch) throws IOException {
            int[] docs = batch.docs();
            int kept = 0;
            for (int i = 0; i < batch.size(); i++) {
                if (contains(docs[i])) docs[kept++] = docs[i];
            }
            batch.narrow(kept);
        }
    }

    static Selection matching(JsonNode query, Scope scope) throws IOException {
        Condition condition = scope.filter(query);
        return segment -> {
            Matcher matcher = condition.open(segment, scope.candidates());
            return new Members() {
                @Override
                public boolean contains(int doc) throws IOException {
                    return matcher.matches(doc);
                }

                @Override
                public void keep(MatchBatch batch) throws IOException {
                    batch.narrow(matcher.keep(batch.docs(), batch.size()));
                }
            };
        };
    }
}
