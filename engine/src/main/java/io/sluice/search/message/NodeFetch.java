package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.hit.Hit;
import io.sluice.transport.Transport;
import java.util.List;

/**
 * Asks a node for the JSON of its hits that made the page. The reply lists them in the same order.
 *
 * @param shards each pinned to the checkpoint that found the hits
 */
public record NodeFetch(SearchContext task, List<ShardRef> shards, List<Hit> hits) {
    public static final Transport.Action ACTION = new Transport.Action("search/fetch", Transport.Lane.SEARCH);

    public static NodeFetch decode(byte[] bytes, SearchBodies bodies) {
        Decoder in = new Decoder(bytes);
        return new NodeFetch(SearchContext.readFrom(in, bodies), ShardRef.readAll(in), in.list(Hit::readFrom));
    }

    public byte[] encode() {
        Encoder out = new Encoder();
        task.writeTo(out);
        return ShardRef.writeAll(shards, out).list(hits, Hit::writeTo).toBytes();
    }
}
