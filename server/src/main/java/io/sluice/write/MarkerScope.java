package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What a delete marker says of its id. A shard keeps one marker for each scope and id. Only one of scope {@link #DOCUMENT} goes
 * with deleting a document. Rebuilds write the others, which no client's request can name.
 *
 * @param origin the shard of an earlier index in which the marker was made, if a {@link Lineage} has carried it from there
 */
public record MarkerScope(Kind kind, @Nullable Origin origin) {
    public static final MarkerScope DOCUMENT = new MarkerScope(Kind.DELETED, null);
    public static final MarkerScope LEFT_OUT = new MarkerScope(Kind.LEFT_OUT, null);
    public static final MarkerScope REPLACED_ORIGINAL = new MarkerScope(Kind.REPLACED_ORIGINAL, null);

    /** The ordinals are stored. */
    public enum Kind {
        DELETED,
        /** See {@link LeftOut}. */
        LEFT_OUT,
        /** See {@link ReplacedOriginal}. */
        REPLACED_ORIGINAL
    }

    public record Origin(Routing.Spread spread, int shard) {}

    public boolean isDocument() {
        return kind == Kind.DELETED && origin == null;
    }

    /** The same kind of marker, carried from that shard. */
    public MarkerScope carriedFrom(Routing.Spread spread, int shard) {
        return new MarkerScope(kind, new Origin(spread, shard));
    }

    public static MarkerScope readFrom(Decoder in) {
        return new MarkerScope(
                in.choice(Kind.values()),
                in.optional(_ -> new Origin(new Routing.Spread(in.count(), in.count()), in.count())));
    }

    public void writeTo(Encoder out) {
        out.number(kind.ordinal())
                .optional(
                        origin,
                        (from, _) -> out.number(from.spread().shards())
                                .number(from.spread().slots())
                                .number(from.shard()));
    }
}
