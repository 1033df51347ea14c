package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.transport.Transport;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks a node to search some of its copies.
 *
 * @param shards in the order of their ranks
 * @param countLimit the request's, or this call's part of it
 * @param patient whether a copy that is behind a token may wait to catch up
 * @param timeLeftNanos until the search times out. It belongs to one call, so it travels beside the encoded query
 */
public record NodeQuery(
        SearchContext task, List<ShardRef> shards, Share share, int countLimit, boolean patient, long timeLeftNanos) {
    /** For a call that does not say. */
    public static final long USUAL_TIME_NANOS = 30_000_000_000L;

    public static final Transport.Action ACTION = new Transport.Action("search/query", Transport.Lane.SEARCH);

    /** How much of the search this call is, which decides what to fetch. There is one instance of each. */
    public static final class Share {
        /** All of it: fetch the page, and cut aggregations to their final size. */
        public static final Share WHOLE = new Share(0, Integer.MAX_VALUE);

        /** A part, and fetching all its best hits is cheaper than a second round. */
        public static final Share FETCH_ALL = new Share(1, Integer.MAX_VALUE);

        /** A part: fetch nothing, and keep the views open for a {@link NodeFetch}. */
        public static final Share FETCH_LATER = new Share(3, 0);

        /** The only number for {@link #fetchingBest} below feature level 3. */
        public static final int FEW_BEST = 3;

        public static final int MOST_BEST = 64;

        private static final Share[] BY_CODE = Stream.concat(
                        Stream.of(WHOLE, FETCH_ALL, new Share(2, FEW_BEST), FETCH_LATER),
                        IntStream.rangeClosed(FEW_BEST + 1, MOST_BEST).mapToObj(hits -> new Share(hits, hits)))
                .toArray(Share[]::new);

        private final int code;
        private final int fetched;

        private Share(int code, int fetched) {
            this.code = code;
            this.fetched = fetched;
        }

        /** A part, of which hardly more than so many hits will make the page: fetch those, and keep the views open too. */
        public static Share fetchingBest(int hits) {
            return BY_CODE[hits <= FEW_BEST ? 2 : hits];
        }

        /** How many of its first hits a part fetches. */
        public int fetched() {
            return fetched;
        }

        public boolean leavesHitsForLater() {
            return fetched <= MOST_BEST;
        }
    }

    public NodeQuery(SearchContext task, List<ShardRef> shards, Share share, int countLimit, boolean patient) {
        this(task, shards, share, countLimit, patient, USUAL_TIME_NANOS);
    }

    public NodeQuery within(long nanos) {
        return new NodeQuery(task, shards, share, countLimit, patient, Math.max(0, nanos));
    }

    public static NodeQuery decode(byte[] bytes, SearchBodies bodies) {
        Decoder in = new Decoder(bytes);
        NodeQuery query = new NodeQuery(
                SearchContext.readFrom(in, bodies),
                ShardRef.readAll(in),
                in.choice(Share.BY_CODE),
                Math.toIntExact(in.number()),
                in.flag());
        if (in.remaining() == 0) return query;
        List<ShardRef> withIds =
                query.shards.stream().map(shard -> shard.reading(in.strings())).toList();
        return new NodeQuery(query.task, withIds, query.share, query.countLimit, query.patient);
    }

    /** Whether it reads documents by their ids, and searches nothing. */
    public boolean namesDocuments() {
        return !shards.isEmpty() && !shards.getFirst().ids().isEmpty();
    }

    /** Whether later calls may need the views that answer this one, though no lease keeps them: a fetch, or the groups of collapsed hits. */
    public boolean holdsViews() {
        return task.lease() == null
                && (share.leavesHitsForLater()
                        || !task.body().request().groupHits().isEmpty()
                        || (!shards.isEmpty() && shards.getFirst().pin() != null));
    }

    public byte[] encode() {
        Encoder out = new Encoder();
        task.writeTo(out);
        ShardRef.writeAll(shards, out).number(share.code).number(countLimit).flag(patient);
        if (namesDocuments()) shards.forEach(shard -> out.strings(shard.ids()));
        return out.toBytes();
    }
}
