package io.sluice.format;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who holds a shard in its current term, and what that term starts from.
 *
 * @param writer {@link #TOMBSTONE} once the index is deleted; that record is final
 */
public record Owner(long term, String writer, Base base) {
    public static final String TOMBSTONE = "";

    /**
     * The shard as the last publishing term left it.
     *
     * @param checkpoint null if nothing was ever published
     * @param log the slots to replay on top of the checkpoint, or null after a release
     * @param copies as in that checkpoint's head entry, and so is {@code leaving}
     * @param givenUp the keys of damaged slots that an operator has told the replay to do without
     */
    public record Base(
            @Nullable Pointer checkpoint,
            @Nullable LogRange log,
            List<String> copies,
            List<String> leaving,
            List<String> givenUp) {
        public static final Base EMPTY = new Base(null, null, List.of(), List.of());

        public Base(@Nullable Pointer checkpoint, @Nullable LogRange log, List<String> copies, List<String> leaving) {
            this(checkpoint, log, copies, leaving, List.of());
        }

        public static Base of(Head.Entry entry, @Nullable LogRange log) {
            return new Base(entry.checkpoint(), log, entry.copies(), entry.leaving());
        }
    }

    /** The slots from {@code from} up to {@code to}, which is the seal unless the term was forfeited. */
    public record LogRange(String writer, long from, long to) {
        static LogRange readFrom(Decoder in) {
            return new LogRange(in.string(), in.number(), in.number());
        }

        void writeTo(Encoder out) {
            out.string(writer).number(from).number(to);
        }
    }

    public boolean isTombstone() {
        return writer.equals(TOMBSTONE);
    }

    public Owner givingUp(List<String> slots) {
        return new Owner(term, writer, new Base(base.checkpoint, base.log, base.copies, base.leaving, slots));
    }

    public byte[] encode() {
        return Envelope.OWNER.wrap(out -> {
            out.number(term)
                    .string(writer)
                    .optional(base.checkpoint, Pointer::writeTo)
                    .optional(base.log, LogRange::writeTo)
                    .strings(base.copies)
                    .strings(base.leaving);
            if (!base.givenUp.isEmpty()) out.strings(base.givenUp);
        });
    }

    public static Owner decode(byte[] bytes) {
        Decoder in = Envelope.OWNER.unwrap(bytes);
        return new Owner(
                in.number(),
                in.string(),
                new Base(
                        in.optional(Pointer::readFrom),
                        in.optional(LogRange::readFrom),
                        in.strings(),
                        in.strings(),
                        in.remaining() == 0 ? List.of() : in.strings()));
    }
}
