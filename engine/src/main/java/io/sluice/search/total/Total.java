package io.sluice.search.total;

import io.sluice.index.reader.ChangeLog.Mark;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import io.sluice.search.match.Scan;
import io.sluice.search.term.Lexicon;
import io.sluice.search.total.KeptTotals.Listing;
import io.sluice.search.total.KeptTotals.Tally;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * One search's count in one shard. A count that passed the limit still does, until more documents have changed than it had to
 * spare. One that is below the limit must be exact, so the documents that have its terms are kept, and only the deletes and the
 * other filters are checked again.
 */
public final class Total {
    /** Counting to a lower limit is as quick as looking it up. */
    private static final int LEAST_LIMIT = 2_000;

    private static final int LEAST_SHARD_DOCS = 100_000;

    /** A smaller segment is soon merged away. */
    private static final int LEAST_SEGMENT_DOCS = 512;

    /** A count goes on for this part of its limit more, which lasts a few minutes of the standard updates. */
    private static final int LIMIT_PER_SPARE = 4;

    private static final int MAX_LISTED = 20_000;

    private final Condition condition;
    private final Lexicon lexicon;
    private final List<LeafReaderContext> segments;
    private final Runnable pulse;
    private final MatchBatch batch = new MatchBatch();

    private Total(Condition condition, Conditions shard, Runnable pulse) {
        this.condition = condition;
        this.lexicon = shard.lexicon();
        this.segments = shard.searcher().getLeafContexts();
        this.pulse = pulse;
    }

    /** The number of matches, if that is at most the limit, or else some number above the limit that is no more than theirs. */
    public static long of(Condition condition, Conditions shard, long limit, KeptTotals kept, Runnable pulse)
            throws IOException {
        Total total = new Total(condition, shard, pulse);
        boolean large = limit >= Thresholds.size(LEAST_LIMIT, 0)
                && shard.searcher().getIndexReader().maxDoc() >= Thresholds.size(LEAST_SHARD_DOCS, 1);
        Signature signature = large ? Signature.of(total.lexicon.identity(), condition) : null;
        return signature == null ? total.afresh(limit) : total.with(kept, signature, limit);
    }

    private long afresh(long limit) throws IOException {
        long count = 0;
        for (int i = 0; i < segments.size() && count <= limit; i++) count += scan(segments.get(i), limit - count);
        return count;
    }

    private long scan(LeafReaderContext segment, long limit) throws IOException {
        return new Scan(condition, segment, 0, segment.reader().maxDoc(), pulse).count(limit, batch);
    }

    private long with(KeptTotals kept, Signature signature, long limit) throws IOException {
        Split split = Split.of(condition);
        Map<CacheKey, Tally> earlier = kept.tallies.getIfPresent(signature);
        long least = earlier == null ? 0 : leastNow(earlier, split.changing() != null);
        if (least > limit) return least;
        Listings listings = new Listings(split, kept, limit);
        Map<CacheKey, Tally> tallies = new HashMap<>();
        long goal = limit + limit / LIMIT_PER_SPARE;
        long count = 0;
        for (int i = 0; i < segments.size() && count <= goal; i++) {
            LeafReaderContext segment = segments.get(i);
            int[] listed = listings.in(segment);
            long here = listed != null ? recheck(listed, split.changing(), segment) : scan(segment, goal - count);
            Tally tally = kept.tally(here, lexicon.keyOf(segment), positionOf(segment));
            if (tally != null) tallies.put(lexicon.keyOf(segment), tally);
            count += here;
        }
        listings.keep();
        if (count > limit) kept.tallies.put(signature, tallies);
        return count;
    }

    /** As if every document that has changed since had matched, and no longer did. */
    private long leastNow(Map<CacheKey, Tally> earlier, boolean amendable) {
        long least = 0;
        for (LeafReaderContext segment : segments) {
            Tally tally = earlier.get(lexicon.keyOf(segment));
            if (tally == null) continue;
            Position now = positionOf(segment);
            if (tally.mark().isAfter(Mark.of(now))) continue;
            long changed = (long) now.deletedCount() - tally.mark().deleted();
            if (amendable) changed += tally.odometer().atLeast(now.amendments()) - tally.reading();
            least += Math.max(0, tally.count() - changed);
        }
        return least;
    }

    private static int recheck(int[] listed, @Nullable Condition changing, LeafReaderContext segment)
            throws IOException {
        if (listed.length == 0) return 0;
        int[] docs = changing == null ? listed : listed.clone();
        int size = changing == null
                ? docs.length
                : changing.open(segment, docs.length).keep(docs, docs.length);
        Position position = positionOf(segment);
        int live = 0;
        for (int i = 0; i < size; i++) live += position.isLive(docs[i]) ? 1 : 0;
        return live;
    }

    private static Position positionOf(LeafReaderContext segment) {
        return LiveSegment.of(segment.reader()).position();
    }

    /** The documents that match the fixed part of the condition, for as long as they are few. */
    private final class Listings {
        private final Condition fixed;
        private final KeptTotals kept;
        private final Signature signature;
        private final Map<CacheKey, Listing> earlier;
        private final Map<CacheKey, Listing> all = new HashMap<>();
        private final int leastDocs = Thresholds.size(LEAST_SEGMENT_DOCS, 1);
        private int room;
        private boolean grew;

        Listings(Split split, KeptTotals kept, long limit) throws IOException {
            this.fixed = split.fixed();
            this.kept = kept;
            this.signature = Objects.requireNonNull(Signature.of(lexicon.identity(), fixed));
            int docs = segments.getLast().docBase + segments.getLast().reader().maxDoc();
            int most = (int) Math.min(MAX_LISTED, 2 * limit);
            boolean few = split.fixedShareOf(lexicon.largest()) * docs < most * 0.75;
            this.room = few ? most : -1;
            this.earlier = few ? Objects.requireNonNullElse(kept.listings.getIfPresent(signature), Map.of()) : Map.of();
        }

        /** Null if the segment is to be scanned. */
        int @Nullable [] in(LeafReaderContext segment) throws IOException {
            if (room < 0 || segment.reader().maxDoc() < leastDocs) return null;
            int deleted = positionOf(segment).deletedCount();
            Listing listing = earlier.get(lexicon.keyOf(segment));
            if (listing == null || listing.deleted() > deleted) {
                int[] docs = list(segment);
                if (docs == null) return null;
                listing = new Listing(docs, deleted);
                grew = true;
            }
            room -= listing.docs().length;
            all.put(lexicon.keyOf(segment), listing);
            return listing.docs();
        }

        private int @Nullable [] list(LeafReaderContext segment) throws IOException {
            Scan scan = new Scan(fixed, segment, 0, segment.reader().maxDoc(), pulse);
            int[] docs = {};
            int size = 0;
            while (scan.next(batch)) {
                if (size + batch.size() > room) {
                    room = -1;
                    return null;
                }
                docs = ArrayUtil.grow(docs, size + batch.size());
                System.arraycopy(batch.docs(), 0, docs, size, batch.size());
                size += batch.size();
            }
            return Arrays.copyOf(docs, size);
        }

        void keep() {
            if (grew) kept.listings.put(signature, all);
        }
    }
}
