package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.List;
import java.util.Objects;

/**
 * An id's delete marker, which no search shows. An export of what was left behind lists those after a sequence number, by a get that even a
 * fenced index answers. Only version 7 has that.
 *
 * @param seqNo of the delete
 */
public record LeftBehindDelete(String id, long seqNo, long version) {
    private static final long ASKS = Long.MAX_VALUE;

    public static Operation listAfter(long seqNo) {
        return new Operation(
                "", null, new WriteCondition(WriteCondition.Kind.ABSENT, seqNo + 1, ASKS), new Operation.Get(true));
    }

    public static boolean isAskedBy(Operation get) {
        return get.condition().term() == ASKS;
    }

    /** The sequence number that was given to {@link #listAfter}. */
    public static long startOf(Operation get) {
        return get.condition().value() - 1;
    }

    /** A page travels as the source of what the get finds. */
    public static Document asPage(List<LeftBehindDelete> deletes) {
        byte[] page = new Encoder()
                .list(
                        deletes,
                        (each, out) -> out.string(each.id).number(each.seqNo).number(each.version))
                .toBytes();
        return new Document("", new Revision(0, 0, 0), null, page);
    }

    public static List<LeftBehindDelete> listIn(Document page) {
        return new Decoder(Objects.requireNonNull(page.source()))
                .list(in -> new LeftBehindDelete(in.string(), in.number(), in.number()));
    }
}
