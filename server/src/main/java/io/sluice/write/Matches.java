package io.sluice.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.json.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for published documents, in two steps. A query runs once, since on a later checkpoint it may score or expand otherwise. Its
 * matches are then read by their sequence numbers. Those mean the same in every checkpoint and term, so paging holds no reader open
 * and goes on through a failover.
 */
public sealed interface Matches {
    /** Asks for the {@link SeqNos} of all that a search shows, through an alias's filter if there is one. */
    record OfQuery(JsonNode query, @Nullable JsonNode filter, long nowMillis) implements Matches {}

    /** Asks for the documents that still have these sequence numbers, without their sources. */
    record Numbered(List<Long> ascending) implements Matches {}

    static Matches readFrom(Decoder in) {
        return in.flag()
                ? new OfQuery(Json.parse(in.bytes()), in.optional(_ -> Json.parse(in.bytes())), in.number())
                : new Numbered(in.list(Decoder::number));
    }

    default void writeTo(Encoder out) {
        switch (this) {
            case OfQuery(JsonNode query, JsonNode filter, long nowMillis) ->
                out.flag(true)
                        .bytes(Json.toBytes(query))
                        .optional(filter, (json, _) -> out.bytes(Json.toBytes(json)))
                        .number(nowMillis);
            case Numbered(List<Long> ascending) -> out.flag(false).list(ascending, (seqNo, _) -> out.number(seqNo));
        }
    }

    /** The most documents that its answer has. */
    default int size() {
        return this instanceof Numbered numbered ? numbered.ascending().size() : 1;
    }
}
