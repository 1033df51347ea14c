package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** What all searches of one checkpoint of a shard share. Any thread may call it. */
final class ShardFields {
    private static final int MAX_FIELDS = 16;

    final IndexReader shard;
    final @Nullable Vocabularies vocabularies;
    final List<LeafReaderContext> segments;
    final IndexReader.CacheKey[] keys;
    final SegmentSlot[] segmentSlots;

    /** The place of the largest segment. */
    final int largest;

    private volatile ShardField[] fields = {};

    ShardFields(IndexReader shard, @Nullable Vocabularies vocabularies, @Nullable SegmentSlots slots) {
        this.vocabularies = vocabularies;
        this.shard = shard;
        this.segments = shard.leaves();
        this.keys = new IndexReader.CacheKey[segments.size()];
        this.segmentSlots = new SegmentSlot[keys.length];
        int best = 0;
        for (LeafReaderContext segment : segments) {
            LiveSegment view = LiveSegment.of(segment.reader());
            keys[segment.ord] = view.coreKey().getKey();
            segmentSlots[segment.ord] = slots == null ? new SegmentSlot(segment.ord) : slots.of(view);
            if (segment.reader().maxDoc() > segments.get(best).reader().maxDoc()) best = segment.ord;
        }
        this.largest = best;
    }

    ShardField get(String name) {
        ShardField known = known(name);
        return known != null ? known : add(name);
    }

    private @Nullable ShardField known(String name) {
        for (ShardField field : fields) {
            if (field.name.equals(name)) return field;
        }
        return null;
    }

    private synchronized ShardField add(String name) {
        ShardField known = known(name);
        if (known != null) return known;
        // A mapping may have a thousand fields, and a search of them all must not hold a dictionary for each in every
        // segment.
        if (fields.length >= MAX_FIELDS) return new ShardField(name, this, false);
        ShardField added = new ShardField(name, this, true);
        ShardField[] more = Arrays.copyOf(fields, fields.length + 1);
        more[more.length - 1] = added;
        fields = more;
        return added;
    }
}
