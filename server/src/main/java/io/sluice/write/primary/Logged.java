package io.sluice.write.primary;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.index.document.Amendment.Edit;
import io.sluice.write.Document;
import io.sluice.write.Revision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write as the log holds it: a whole document, a delete, or just the edits that amend a document.
 *
 * @param document with edits, it has only its id and revision, and an empty source
 * @param editedSeqNo of the write that the edits were made to, or {@link #UNKNOWN}
 * @param reroutes whether it replaced a document that had another routing key
 */
record Logged(Document document, @Nullable List<Edit> edits, long editedSeqNo, boolean reroutes) {
    /** Release 0.2.0 did not note it. */
    private static final long UNKNOWN = -1;

    private static final int DELETED = 0;
    private static final int WHOLE = 1;
    private static final int AMENDED = 2;

    /** Each edit then ends with the place of its nested object. */
    private static final int AMENDED_NESTED = 3;

    private static final int REROUTED = 4;

    static Logged whole(Document document) {
        return whole(document, false);
    }

    static Logged whole(Document document, boolean reroutes) {
        return new Logged(document, null, UNKNOWN, reroutes);
    }

    static Logged amended(String id, Revision revision, List<Edit> edits, long editedSeqNo) {
        return new Logged(new Document(id, revision, null, new byte[0]), edits, editedSeqNo, false);
    }

    boolean leavesMarker() {
        return reroutes || document.deleted();
    }

    static Logged readFrom(Decoder in) {
        String id = in.string();
        Revision revision = Revision.readFrom(in);
        String routing = in.optionalString();
        int kind = in.count();
        return switch (kind) {
            case DELETED -> whole(new Document(id, revision, routing, null));
            case WHOLE, REROUTED -> whole(new Document(id, revision, routing, in.bytes()), kind == REROUTED);
            case AMENDED, AMENDED_NESTED -> {
                Decoder change = new Decoder(in.bytes());
                yield amended(
                        id,
                        revision,
                        change.list(edit -> readEdit(edit, kind == AMENDED_NESTED)),
                        change.remaining() == 0 ? UNKNOWN : change.number() - 1);
            }
            default -> throw new CorruptDataException("unknown kind of write in a log record");
        };
    }

    void writeTo(Encoder out) {
        document.revision().writeTo(out.string(document.id()));
        out.optionalString(document.routing());
        byte[] source = document.source();
        boolean nested = edits != null && edits.stream().anyMatch(Edit::isNested);
        if (edits != null)
            out.number(nested ? AMENDED_NESTED : AMENDED)
                    .bytes(new Encoder()
                            .list(edits, (edit, to) -> writeEdit(edit, to, nested))
                            .number(editedSeqNo + 1)
                            .toBytes());
        else if (source != null) out.number(reroutes ? REROUTED : WHOLE).bytes(source);
        else out.number(DELETED);
    }

    private static Edit readEdit(Decoder in, boolean nested) {
        return new Edit(in.string(), in.number(), in.string(), in.flag(), nested ? in.count() - 1 : Edit.OF_THE_ROOT);
    }

    private static void writeEdit(Edit edit, Encoder out, boolean nested) {
        out.string(edit.field()).number(edit.value()).string(edit.json()).flag(edit.compacts());
        if (nested) out.number(edit.child() + 1L);
    }
}
