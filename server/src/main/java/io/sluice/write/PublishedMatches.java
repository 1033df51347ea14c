package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for published documents, in two steps. A query runs once, since on a later checkpoint it may score or expand otherwise. Its
 * matches are then read by their sequence numbers. Those mean the same in every checkpoint and term, so paging holds no reader open
 * and goes on through a failover.
 */
public sealed interface PublishedMatches {
    /** Asks for the {@link SeqNos} of all that a search shows, through an alias's filter if there is one. Both are JSON. */
    record OfQuery(String query, @Nullable String filter, long nowMillis) implements PublishedMatches {}

    /** Asks for the documents that still have these sequence numbers, without their sources. */
    record Numbered(List<Long> ascending) implements PublishedMatches {}

    static PublishedMatches readFrom(Decoder in) {
        return in.flag()
                ? new OfQuery(in.string(), in.optionalString(), in.number())
                : new Numbered(in.list(Decoder::number));
    }

    default void writeTo(Encoder out) {
        switch (this) {
            case OfQuery(String query, String filter, long nowMillis) ->
                out.flag(true).string(query).optionalString(filter).number(nowMillis);
            case Numbered(List<Long> ascending) -> out.flag(false).list(ascending, (seqNo, _) -> out.number(seqNo));
        }
    }

    /** What it and its answer take on their way, but for a query's matches. Every shard is sent the whole query. */
    default long costBytes() {
        return switch (this) {
            case OfQuery(String query, String filter, long _) ->
                512 + 2L * (query.length() + (filter == null ? 0 : filter.length()));
            case Numbered(List<Long> ascending) -> 512L * ascending.size();
        };
    }
}
