package io.sluice.search.total;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.index.reader.ChangeLog;
import io.sluice.index.reader.ChangeLog.Mark;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.DocLists;
import io.sluice.search.match.Listing;
import io.sluice.search.term.Lexicon;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * The matches of recent searches, for their later pages and for when they come again. A list is brought up to date by asking about
 * the documents that have changed since. Any thread may call it.
 */
public final class KeptListings {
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

    private final HeapCache<Signature, Entry> lists;
    private final Function<LiveSegment, ChangeLog> logs;

    public KeptListings(MemoryLedger memory, Function<LiveSegment, ChangeLog> logs) {
        this.logs = logs;
        this.lists = memory.cache(
                "listings",
                memory.heapBytes() / 32,
                Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)),
                (signature, entry) -> {
                    long bytes = BYTES_AN_ENTRY + signature.bytes();
                    for (Part part : entry.parts.values())
                        bytes += BYTES_A_SEGMENT + (long) Integer.BYTES * part.docs.length;
                    return bytes;
                });
    }

    /** As {@link Listing#of}. */
    public @Nullable Listing list(
            Condition condition, List<LeafReaderContext> segments, Lexicon lexicon, long most, Runnable pulse)
            throws IOException {
        int leastDocs = Thresholds.size(LEAST_DOCS, 1);
        boolean costly = !segments.isEmpty() && Listing.bound(condition, lexicon.largest()) >= leastDocs;
        Signature signature = costly && isOfOneDocument(condition) ? Signature.of(lexicon.identity(), condition) : null;
        Entry entry = signature == null ? null : lists.getIfPresent(signature);
        if (entry != null && entry.moreThan >= most) return null;
        Map<CacheKey, Part> earlier = entry == null ? Map.of() : entry.parts;
        Listing listing = Listing.of(
                condition,
                segments,
                most,
                segment -> corrected(earlier.get(lexicon.keyOf(segment)), condition, segment),
                pulse);
        if (signature == null) return listing;
        if (listing == null) {
            lists.put(signature, new Entry(Map.of(), most));
            return null;
        }
        Map<CacheKey, Part> parts = new HashMap<>();
        for (LeafReaderContext segment : segments) {
            if (segment.reader().maxDoc() < leastDocs || Listing.bound(condition, segment) < leastDocs) continue;
            LiveSegment view = LiveSegment.of(segment.reader());
            parts.put(
                    lexicon.keyOf(segment),
                    new Part(listing.in(segment), logs.apply(view).note(view.position())));
        }
        if (!parts.equals(earlier)) lists.put(signature, new Entry(parts, -1));
        return listing;
    }

    /** Null if the segment must be searched. */
    private int @Nullable [] corrected(@Nullable Part part, Condition condition, LeafReaderContext segment)
            throws IOException {
        if (part == null) return null;
        LiveSegment view = LiveSegment.of(segment.reader());
        Position now = view.position();
        if (part.mark.equals(Mark.of(now))) return part.docs;
        long affordable = Listing.bound(condition, segment) / DOCS_A_CHANGE + Thresholds.size(0, 1_000);
        ChangeLog.Since since = logs.apply(view).since(part.mark, now, affordable);
        if (since == null) return null;
        int[] changed = since.docs();
        int[] matching = changed.clone();
        int live = 0;
        for (int doc : changed) {
            if (now.isLive(doc)) matching[live++] = doc;
        }
        return DocLists.replaced(
                part.docs, changed, matching, condition.open(segment, live).keep(matching, live));
    }

    /** Whether a document can begin or cease to match only by a change to itself. */
    private static boolean isOfOneDocument(Condition condition) {
        return switch (condition) {
            case Condition.HasTerm _, Condition.InRange _, Condition.Everything _ -> true;
            case Condition.Any any -> any.members().stream().allMatch(KeptListings::isOfOneDocument);
            case Condition.All all ->
                all.required().stream().allMatch(KeptListings::isOfOneDocument)
                        && all.excluded().stream().allMatch(KeptListings::isOfOneDocument);
            default -> Signature.isPhrase(condition);
        };
    }
}
