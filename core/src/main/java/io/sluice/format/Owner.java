package io.sluice.format;

import io.sluice.binary.Formats;
import io.sluice.id.Ancestry;
import io.sluice.schema.Appended;
import io.sluice.schema.Tag;
import io.sluice.schema.UnknownFields;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Who holds a shard in its current term, and what that term starts from.
 *
 * @param writer {@link #TOMBSTONE} once the index is deleted; that record is final
 * @param authors the {@link #ancestry} of the shard's checkpoints, up to this term's. Terms are noted from feature level 4 on
 */
public record Owner(
        long term, String writer, Base base, @Tag(1) List<Ancestry.Mark> authors, UnknownFields unknown) {
    public static final String TOMBSTONE = "";

    public Owner(long term, String writer, Base base) {
        this(term, writer, base, List.of(), UnknownFields.NONE);
    }

    /** The record that follows {@code last}, or the first if that is null. */
    public static Owner after(@Nullable Owner last, long term, String writer, Base base) {
        if (writer.equals(TOMBSTONE) || !Formats.atLevel(Formats.LINEAGE_LEVEL)) return new Owner(term, writer, base);
        long first = base.checkpoint == null ? 1 : base.checkpoint.id().number() + 1;
        // A writer's id is random.
        Ancestry ancestry =
                (last == null ? Ancestry.NONE : last.ancestry()).continuedAt(first, Objects.hash(writer, term));
        return new Owner(term, writer, base, ancestry.starts(), UnknownFields.NONE);
    }

    public Ancestry ancestry() {
        return new Ancestry(authors);
    }

    /**
     * The shard as the last publishing term left it.
     *
     * @param checkpoint null if nothing was ever published
     * @param log the slots to replay on top of the checkpoint, or null after a release
     * @param copies as in that checkpoint's head entry, and so is {@code leaving}
     * @param givenUp the keys of damaged slots that an operator has told the replay to do without
     * @param rewind what a rewound shard replays in place of a log, until a term has published
     */
    public record Base(
            @Nullable Pointer checkpoint,
            @Nullable LogRange log,
            List<String> copies,
            List<String> leaving,
            @Tag(1) @Appended List<String> givenUp,
            @Tag(2) @Appended @Nullable Rewind rewind) {
        public static final Base EMPTY = new Base(null, null, List.of(), List.of());

        public Base(@Nullable Pointer checkpoint, @Nullable LogRange log, List<String> copies, List<String> leaving) {
            this(checkpoint, log, copies, leaving, List.of(), null);
        }

        public static Base of(Head.Entry entry, @Nullable LogRange log) {
            return new Base(entry.checkpoint(), log, entry.copies(), entry.leaving());
        }
    }

    /** The slots from {@code from} up to {@code to}, which is the seal unless the term was forfeited. */
    public record LogRange(String writer, long from, long to) {
        public LogRange startingAt(long slot) {
            return new LogRange(writer, slot, to);
        }

        /** With another range of the same log, and all between them. */
        public LogRange joining(@Nullable LogRange other) {
            return other == null ? this : new LogRange(writer, Math.min(from, other.from), Math.max(to, other.to));
        }
    }

    /** Another shard's chapters, of which the last counts up to its first record with a later stamp. */
    public record Rewind(List<String> chapters, long untilMillis) {}

    public boolean isTombstone() {
        return writer.equals(TOMBSTONE);
    }

    public Owner givingUp(List<String> slots) {
        return new Owner(
                term,
                writer,
                new Base(base.checkpoint, base.log, base.copies, base.leaving, slots, base.rewind),
                authors,
                unknown);
    }

    public byte[] encode() {
        return Envelope.OWNER.encode(this);
    }

    public static Owner decode(byte[] bytes) {
        return Envelope.OWNER.decode(bytes, Owner.class);
    }
}
