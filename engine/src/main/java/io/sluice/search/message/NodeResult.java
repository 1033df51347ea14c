package io.sluice.search.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;

/**
 * What a search found in one node's shards. It holds no view, and stays true of their checkpoints for ever.
 *
 * @param aggregations any suggestions and then the outermost bucket, as bytes; empty if there is neither
 */
public record NodeResult(Matches matches, byte[] aggregations) {
    public static final NodeResult NONE = new NodeResult(Matches.NONE, new byte[0]);

    public long memoryBytes() {
        return matches.memoryBytes() + aggregations.length;
    }

    static NodeResult readFrom(Decoder in) {
        return new NodeResult(
                new Matches(in.number(), in.flag(), Float.intBitsToFloat(in.fixedInt()), in.list(Hit::readFrom)),
                in.bytes());
    }

    void writeTo(Encoder out) {
        out.number(matches.total())
                .flag(matches.atLeast())
                .fixedInt(Float.floatToIntBits(matches.maxScore()))
                .list(matches.hits(), Hit::writeTo)
                .bytes(aggregations);
    }
}
