package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.transport.Transport;
import java.util.List;

/**
 * Asks a node to search some of its copies.
 *
 * @param shards in the order of their ranks
 * @param countLimit the request's, or this call's part of it
 * @param patient whether a copy that is behind a token may wait to catch up
 */
public record NodeQuery(SearchContext task, List<ShardRef> shards, Share share, int countLimit, boolean patient) {
    public static final Transport.Action ACTION = new Transport.Action("search/query", Transport.Lane.SEARCH);

    /** Of a page of ten from twelve nodes, none has more than this in nine searches out of ten. */
    public static final int LIKELY_HITS = 3;

    /** How much of the search this call is, which decides what to fetch. */
    public enum Share {
        /** All of it: fetch the page, and cut aggregations to their final size. */
        WHOLE,
        /** A part, and fetching all its best hits is cheaper than a second round. */
        FETCH_ALL,
        /** A part, of which few hits will make the page: fetch its best {@link #LIKELY_HITS}, and keep the views open too. */
        FETCH_BEST,
        /** A part: fetch nothing, and keep the views open for a {@link NodeFetch}. */
        FETCH_LATER
    }

    public static NodeQuery decode(byte[] bytes, SearchBodies bodies) {
        Decoder in = new Decoder(bytes);
        NodeQuery query = new NodeQuery(
                SearchContext.readFrom(in, bodies),
                ShardRef.readAll(in),
                in.choice(Share.values()),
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
                && (share == Share.FETCH_BEST
                        || share == Share.FETCH_LATER
                        || !task.body().request().groupHits().isEmpty()
                        || (!shards.isEmpty() && shards.getFirst().pin() != null));
    }

    public byte[] encode() {
        Encoder out = new Encoder();
        task.writeTo(out);
        ShardRef.writeAll(shards, out)
                .number(share.ordinal())
                .number(countLimit)
                .flag(patient);
        if (namesDocuments()) shards.forEach(shard -> out.strings(shard.ids()));
        return out.toBytes();
    }
}
