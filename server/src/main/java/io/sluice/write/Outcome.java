package io.sluice.write;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import org.jspecify.annotations.Nullable;

/** What came of one {@link Operation}. */
public sealed interface Outcome {
    enum Result {
        CREATED,
        UPDATED,
        DELETED,
        NOT_FOUND,
        NOOP
    }

    /** A write that was accepted. It has the source only if an update asked for it. */
    record Written(Result result, Revision revision, byte @Nullable [] source) implements Outcome {}

    record Found(Document document) implements Outcome {}

    /** A get or an update of a document that does not exist. */
    record Missing() implements Outcome {}

    /** The {@link Condition} failed against that revision, or for want of a document. */
    record Conflict(@Nullable Revision current) implements Outcome {}

    /** With a status under 500 the operation was not applied, and never will be. */
    record Failed(SluiceException cause) implements Outcome {}

    /** The size of the source or the reason that it carries. */
    default long contentBytes() {
        return switch (this) {
            case Written written -> written.source() == null ? 0 : written.source().length;
            case Found found -> found.document().sourceBytes();
            case Failed failed -> failed.cause().reason().length();
            case Missing _, Conflict _ -> 0;
        };
    }

    /** Whether overload kept it from being applied. */
    default boolean isRefusal() {
        return this instanceof Failed failed && failed.cause().status() == 429;
    }

    static Outcome readFrom(Decoder in) {
        return switch (in.count()) {
            case 0 -> new Written(in.choice(Result.values()), Revision.readFrom(in), in.optional(Decoder::bytes));
            case 1 -> new Found(Document.readFrom(in));
            case 2 -> new Missing();
            case 3 -> new Conflict(in.optional(Revision::readFrom));
            case 4 -> new Failed(new SluiceException(in.count(), in.string(), in.string()));
            default -> throw new CorruptDataException("unknown outcome");
        };
    }

    default void writeTo(Encoder out) {
        switch (this) {
            case Written written -> {
                written.revision().writeTo(out.number(0).number(written.result().ordinal()));
                out.optional(written.source(), (bytes, _) -> out.bytes(bytes));
            }
            case Found found -> found.document().writeTo(out.number(1));
            case Missing _ -> out.number(2);
            case Conflict conflict -> out.number(3).optional(conflict.current(), Revision::writeTo);
            case Failed(SluiceException cause) ->
                out.number(4).number(cause.status()).string(cause.type()).string(cause.reason());
        }
    }
}
