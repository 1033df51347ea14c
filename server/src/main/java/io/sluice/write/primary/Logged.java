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
 * @param reroutes whether it replaced a document that had another routing key
 */
record Logged(Document document, @Nullable LoggedEdits edits, boolean reroutes) {
    private static final int DELETED = 0;
    private static final int WHOLE = 1;
    private static final int AMENDED = 2;

    private static final int AMENDED_NESTED = 3;

    private static final int REROUTED = 4;

    static Logged whole(Document document) {
        return whole(document, false);
    }

    static Logged whole(Document document, boolean reroutes) {
        return new Logged(document, null, reroutes);
    }

    static Logged amended(String id, Revision revision, List<Edit> edits, long editedSeqNo) {
        return amended(id, revision, LoggedEdits.of(edits, editedSeqNo));
    }

    private static Logged amended(String id, Revision revision, LoggedEdits edits) {
        return new Logged(new Document(id, revision, null, new byte[0]), edits, false);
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
            case AMENDED, AMENDED_NESTED -> amended(id, revision, new LoggedEdits(in.bytes(), kind == AMENDED_NESTED));
            default -> throw new CorruptDataException("unknown kind of write in a log record");
        };
    }

    void writeTo(Encoder out) {
        document.revision().writeTo(out.string(document.id()));
        out.optionalString(document.routing());
        byte[] source = document.source();
        if (edits != null) out.number(edits.nested() ? AMENDED_NESTED : AMENDED).bytes(edits.bytes());
        else if (source != null) out.number(reroutes ? REROUTED : WHOLE).bytes(source);
        else out.number(DELETED);
    }
}
