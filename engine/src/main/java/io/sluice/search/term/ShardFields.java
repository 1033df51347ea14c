package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

    /** The place of the largest segment. */
    final int largest;

    private final Map<String, ShardField> fields = new ConcurrentHashMap<>();

    ShardFields(IndexReader shard, @Nullable Vocabularies vocabularies) {
        this.vocabularies = vocabularies;
        this.shard = shard;
        this.segments = shard.leaves();
        this.keys = new IndexReader.CacheKey[segments.size()];
        int best = 0;
        for (LeafReaderContext segment : segments) {
            keys[segment.ord] = LiveSegment.of(segment.reader()).coreKey().getKey();
            if (segment.reader().maxDoc() > segments.get(best).reader().maxDoc()) best = segment.ord;
        }
        this.largest = best;
    }

    ShardField get(String name) {
        ShardField known = fields.get(name);
        if (known != null) return known;
        // A mapping may have a thousand fields, and a search of them all must not hold a dictionary for each in every
        // segment.
        if (fields.size() >= MAX_FIELDS) return new ShardField(name, this, false);
        return fields.computeIfAbsent(name, _ -> new ShardField(name, this, true));
    }
}
