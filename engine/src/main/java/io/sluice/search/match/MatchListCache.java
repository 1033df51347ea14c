package io.sluice.search.match;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.index.reader.Changes;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Mark;
import io.sluice.index.reader.Position;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.column.Thresholds;
import io.sluice.search.plan.Technique.Cache;
import io.sluice.search.term.ShardTermStates;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * The matches of recent searches, for their later pages and for when they come again. A list is brought up to date by asking about
 * the documents that have changed since. Any thread may call it.
 */
public final class MatchListCache {
    private static final int BYTES_AN_ENTRY = 200;
    private static final int BYTES_A_SEGMENT = 96;
    /** A search that goes through fewer documents of a segment is as quick as a correction. */
    private static final int LEAST_DOCS = 2_048;
    /** Asking about a changed document costs about as much as going through this many. */
    private static final int DOCS_A_CHANGE = 16;

    /** The live matches in one segment at the mark, ascending. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Part(int[] docs, Mark mark) {}

    /** @param moreThan the matches seemed more than this, or it is negative. A stale guess only costs time */
    private record Entry(Map<CacheKey, Part> parts, long moreThan) {}

    private final HeapCache<ConditionKey, Entry> lists;

    public MatchListCache(MemoryLedger memory) {
        this.lists = memory.cache(
                "listings",
                memory.heapBytes() / 32,
                Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)),
                (conditionKey, entry) -> {
                    long bytes = BYTES_AN_ENTRY + conditionKey.bytes();
                    for (Part part : entry.parts.values())
                        bytes += BYTES_A_SEGMENT + (long) Integer.BYTES * part.docs.length;
                    return bytes;
                });
    }

    /** As {@link MatchList#of}. */
    public @Nullable MatchList list(
            Condition condition,
            List<LeafReaderContext> segments,
            ShardTermStates termStates,
            long most,
            Runnable checkCancelled)
            throws IOException {
        int leastDocs = Thresholds.size(LEAST_DOCS, 1);
        boolean costly = termStates.plan().allows(Cache.LISTINGS)
                && !segments.isEmpty()
                && MatchList.bound(condition, termStates.largest()) >= leastDocs;
        ConditionKey conditionKey = costly ? ConditionKey.of(termStates.identity(), condition) : null;
        Entry entry = conditionKey == null ? null : lists.getIfPresent(conditionKey);
        if (entry != null) termStates.plan().onUsed(Cache.LISTINGS);
        if (entry != null && entry.moreThan >= most) return null;
        Map<CacheKey, Part> earlier = entry == null ? Map.of() : entry.parts;
        MatchList listing = MatchList.of(
                condition,
                segments,
                most,
                segment -> corrected(earlier.get(termStates.keyOf(segment)), condition, segment),
                checkCancelled);
        if (conditionKey == null) return listing;
        if (listing == null) {
            lists.put(conditionKey, new Entry(Map.of(), most));
            return null;
        }
        Map<CacheKey, Part> parts = new HashMap<>();
        for (LeafReaderContext segment : segments) {
            if (segment.reader().maxDoc() < leastDocs || MatchList.bound(condition, segment) < leastDocs) continue;
            LiveSegment view = LiveSegment.of(segment.reader());
            if (view.followChanges()) parts.put(termStates.keyOf(segment), new Part(listing.in(segment), view.mark()));
        }
        if (!parts.equals(earlier)) lists.put(conditionKey, new Entry(parts, -1));
        return listing;
    }

    /** Null if the segment must be searched. */
    private int @Nullable [] corrected(@Nullable Part part, Condition condition, LeafReaderContext segment)
            throws IOException {
        if (part == null) return null;
        LiveSegment view = LiveSegment.of(segment.reader());
        Position now = view.position();
        if (part.mark.equals(Mark.of(now))) return part.docs;
        long affordable = MatchList.bound(condition, segment) / DOCS_A_CHANGE + Thresholds.size(0, 1_000);
        Changes since = view.changesSince(part.mark);
        if (since == null || since.size() > affordable) return null;
        int[] changed = since.docs();
        int[] matching = changed.clone();
        int live = 0;
        for (int doc : changed) {
            if (now.isLive(doc)) matching[live++] = doc;
        }
        return DocLists.replaced(
                part.docs, changed, matching, condition.open(segment, live).keep(matching, live));
    }
}
