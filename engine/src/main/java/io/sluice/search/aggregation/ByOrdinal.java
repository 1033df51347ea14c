package io.sluice.search.aggregation;

import io.sluice.search.aggregation.Aggregation.Reader;
import io.sluice.search.aggregation.Aggregation.Tally;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds a keyword's bucket by its ordinal in the segment, once enough matches have come to pay for the table. */
final class ByOrdinal implements Reader {
    private static final int ORDINALS_PER_MATCH = 32;

    /** Inside another aggregation there may be thousands of tallies, and each that does without buckets opens the file again. */
    private static final int LEAST_BUCKETS = 32;

    private final KeywordColumn.Ordinals ordinals;
    private final Predicate<Object> wanted;
    private final Aggregations.Filler filler;
    private @Nullable TallyBucket[] table = {};
    private @Nullable Tally tableOwner;
    private int matches;
    private final @Nullable Function<@Nullable TallyBucket[], PostponedOrdinals> postponer;
    private @Nullable PostponedOrdinals postponed;

    /** Null if every term needs a bucket, as when its sub-aggregations decide the order. */
    private final @Nullable Supplier<FileCounts> counter;

    /** Stands for this reader in each tally whose documents a {@link FileCounts} has taken over. Null until there is one. */
    private @Nullable Object mark;

    ByOrdinal(
            KeywordColumn.Ordinals ordinals,
            Predicate<Object> wanted,
            Aggregations.Filler filler,
            @Nullable Function<@Nullable TallyBucket[], PostponedOrdinals> postponer,
            @Nullable Supplier<FileCounts> counter) {
        this.counter = counter;
        this.postponer = postponer;
        this.ordinals = ordinals;
        this.wanted = wanted;
        this.filler = filler;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void collect(int doc, Tally tally) throws IOException {
        FileCounts counts = mark == null ? null : ((TermBuckets) tally).countsOf(mark);
        if (counts != null) {
            counts.count(doc, ordinals);
            return;
        }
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
                if (bucket.count == 0) onNewBucket(tally);
            }
            if (later == null) filler.collect(doc, bucket);
            else bucket.count++;
        }
    }

    private void onNewBucket(Tally tally) {
        TermBuckets buckets = (TermBuckets) tally;
        if (counter == null || buckets.buckets.size() < Thresholds.size(LEAST_BUCKETS, 2)) return;
        if (!buckets.workspace.isCrowded()) return;
        if (mark == null) mark = new Object();
        if (buckets.countsOf(mark) == null) buckets.addFrom(counter.get(), mark);
    }

    /** A loop of its own, in which the compiler can inline the call. */
    void collectAll(MatchBatch batch, Tally tally) throws IOException {
        int[] docs = batch.docs();
        for (int i = 0; i < batch.size(); i++) collect(docs[i], tally);
    }
}
