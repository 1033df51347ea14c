package io.sluice.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.json.Json;

/**
 * Asks for one page of the published documents that match a query, by sequence number. Those numbers mean the same in
 * every checkpoint and term, so paging holds no reader open and goes on through a failover.
 */
public record Matches(JsonNode query, long nowMillis, long afterSeqNo, long throughSeqNo, int size) {
    public static Matches readFrom(Decoder in) {
        return new Matches(Json.parse(in.bytes()), in.number(), in.number(), in.number(), in.count());
    }

    public void writeTo(Encoder out) {
        out.bytes(Json.toBytes(query))
                .number(nowMillis)
                .number(afterSeqNo)
                .number(throughSeqNo)
                .number(size);
    }
}
