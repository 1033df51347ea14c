package io.sluice.search.aggregation;

import io.sluice.search.aggregation.Aggregation.Reader;
import io.sluice.search.aggregation.Aggregation.Tally;
import io.sluice.search.column.MatchBatch;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a keyword's bucket by its ordinal in the segment, once enough matches have come to pay for the table. */
final class ByOrdinal implements Reader {
    private static final int ORDINALS_PER_MATCH = 32;

    private final KeywordColumn.Ordinals ordinals;
    private final Predicate<Object> wanted;
    private final Aggregations.Filler filler;
    private @Nullable TallyBucket[] table = {};
    private @Nullable Tally tableOwner;
    private int matches;
    private final @Nullable Function<@Nullable TallyBucket[], PostponedOrdinals> postponer;
    private @Nullable PostponedOrdinals postponed;

    ByOrdinal(
            KeywordColumn.Ordinals ordinals,
            Predicate<Object> wanted,
            Aggregations.Filler filler,
            @Nullable Function<@Nullable TallyBucket[], PostponedOrdinals> postponer) {
        this.postponer = postponer;
        this.ordinals = ordinals;
        this.wanted = wanted;
        this.filler = filler;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void collect(int doc, Tally tally) throws IOException {
        matches++;
        if (tableOwner == null && matches > ordinals.size() / ORDINALS_PER_MATCH) {
            tableOwner = tally;
            table = new TallyBucket[ordinals.size()];
        }
        if (postponer != null && postponed == null && tally == tableOwner && matches > Postponed.LEAST_MATCHES) {
            postponed = postponer.apply(table);
            ((TermBuckets) tally).postponed.add(postponed);
        }
        PostponedOrdinals later = tally == tableOwner ? postponed : null;
        if (later != null) later.add(doc);
        for (int left = ordinals.advance(doc); left > 0; left--) {
            int ordinal = ordinals.next();
            TallyBucket bucket = tally == tableOwner ? table[ordinal] : null;
            if (bucket == null) {
                bucket = ((TermBuckets) tally).bucketIf(wanted, ordinals.term(ordinal));
                if (bucket == null) continue;
                if (tally == tableOwner) table[ordinal] = bucket;
            }
            if (later == null) filler.collect(doc, bucket);
            else bucket.count++;
        }
    }

    /** A loop of its own, in which the compiler can inline the call. */
    void collectAll(MatchBatch batch, Tally tally) throws IOException {
        int[] docs = batch.docs();
        for (int i = 0; i < batch.size(); i++) collect(docs[i], tally);
    }
}
