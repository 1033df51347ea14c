package io.sluice.write.primary;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.index.document.Amendment.Edit;
import io.sluice.write.Document;
import io.sluice.write.LegacyDeletes;
import io.sluice.write.MarkerKey;
import io.sluice.write.MarkerScope;
import io.sluice.write.Revision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write as the log holds it: a whole document, a delete, or just the edits that amend a document.
 *
 * @param document with edits, it has only its id and revision, and an empty source
 * @param reroutes whether it replaced a document that had another routing key
 * @param scope in any but a document's, it is just a marker, and changes no document
 */
record Logged(Document document, @Nullable LoggedEdits edits, boolean reroutes, MarkerScope scope) {
    private static final int DELETED = 0;
    private static final int WHOLE = 1;
    private static final int AMENDED = 2;

    private static final int AMENDED_NESTED = 3;

    private static final int REROUTED = 4;
    private static final int MARKER = 5;

    static Logged whole(Document document) {
        return whole(document, false);
    }

    static Logged whole(Document document, boolean reroutes) {
        return new Logged(document, null, reroutes, MarkerScope.DOCUMENT);
    }

    static Logged marker(MarkerScope scope, Document marker) {
        return new Logged(marker, null, false, scope);
    }

    static Logged amended(String id, Revision revision, List<Edit> edits, long editedSeqNo) {
        return amended(id, revision, LoggedEdits.of(edits, editedSeqNo));
    }

    private static Logged amended(String id, Revision revision, LoggedEdits edits) {
        return new Logged(new Document(id, revision, null, new byte[0]), edits, false, MarkerScope.DOCUMENT);
    }

    MarkerKey key() {
        return new MarkerKey(scope, document.id());
    }

    /**
     * A write of a record from before format 6, with its scope. Release 0.5.0 logged a client's delete of any id just as it did a marker.
     * But only a rebuild's copies have carried and left-out markers, and only a replaced original repeats a sequence number.
     *
     * @param previous the write before it in its record
     */
    Logged withLegacyScope(@Nullable Logged previous, boolean amongCopies) {
        if (!document.deleted()) return this;
        MarkerKey key = LegacyDeletes.keyOf(document.id(), document.routing());
        boolean isMarker = key.scope().equals(MarkerScope.REPLACED_ORIGINAL)
                ? previous != null
                        && previous.document.revision().seqNo()
                                == document.revision().seqNo()
                : amongCopies && !key.isDocument();
        return isMarker ? marker(key.scope(), new Document(key.id(), document.revision(), null, null)) : this;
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
            case MARKER -> marker(MarkerScope.readFrom(in), new Document(id, revision, routing, null));
            case WHOLE, REROUTED -> whole(new Document(id, revision, routing, in.bytes()), kind == REROUTED);
            case AMENDED, AMENDED_NESTED -> amended(id, revision, new LoggedEdits(in.bytes(), kind == AMENDED_NESTED));
            default -> throw new CorruptDataException("unknown kind of write in a log record");
        };
    }

    void writeTo(Encoder out) {
        boolean legacy = document.deleted() && out.version() < Formats.FIRST_TAGGED;
        document.revision().writeTo(out.string(legacy ? LegacyDeletes.idFor(key()) : document.id()));
        out.optionalString(legacy ? LegacyDeletes.routingFor(key(), document.routing()) : document.routing());
        byte[] source = document.source();
        if (edits != null) out.number(edits.nested() ? AMENDED_NESTED : AMENDED).bytes(edits.bytes());
        else if (source != null) out.number(reroutes ? REROUTED : WHOLE).bytes(source);
        else if (legacy || scope.isDocument()) out.number(DELETED);
        else scope.writeTo(out.number(MARKER));
    }
}
