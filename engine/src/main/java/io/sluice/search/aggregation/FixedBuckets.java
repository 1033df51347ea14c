package io.sluice.search.aggregation;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import org.jspecify.annotations.Nullable;

/** The tally of an aggregation whose buckets the request lists. Each is made when it is first needed. */
abstract class FixedBuckets implements Aggregation.Tally {
    private final Aggregations children;
    private final Workspace workspace;
    private final @Nullable TallyBucket[] buckets;

    FixedBuckets(int size, Aggregations children, Workspace workspace) {
        workspace.charge((long) Long.BYTES * size);
        this.children = children;
        this.workspace = workspace;
        this.buckets = new TallyBucket[size];
    }

    final TallyBucket bucket(int position) {
        TallyBucket bucket = buckets[position];
        if (bucket == null) {
            bucket = children.newBucket(workspace);
            buckets[position] = bucket;
        }
        return bucket;
    }

    @Override
    public final void writeTo(Encoder out, boolean whole) {
        for (int i = 0; i < buckets.length; i++) bucket(i).writeTo(out, whole);
    }

    @Override
    public final void add(Decoder in) {
        for (int i = 0; i < buckets.length; i++) bucket(i).add(in);
    }

    @Override
    public final boolean add(Aggregation.Tally other, int sign) {
        for (int i = 0; i < buckets.length; i++) {
            TallyBucket theirs = ((FixedBuckets) other).buckets[i];
            if (theirs != null && !bucket(i).add(theirs, sign)) return false;
        }
        return true;
    }

    @Override
    public final void save(SavedBuckets.Out out) {
        for (TallyBucket bucket : buckets) {
            out.bytes().flag(bucket != null);
            if (bucket != null) bucket.save(out);
        }
    }

    @Override
    public final void restore(SavedBuckets.In in) {
        for (int i = 0; i < buckets.length; i++) {
            if (in.bytes().flag()) bucket(i).restore(in);
        }
    }

    @Override
    public final boolean isSure(boolean whole) {
        for (TallyBucket bucket : buckets) {
            if (bucket != null && !bucket.isSure(whole)) return false;
        }
        return true;
    }
}
