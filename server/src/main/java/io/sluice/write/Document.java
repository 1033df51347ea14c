package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.index.document.StoredDocument;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write. It is all that the log needs in order to repeat it.
 *
 * @param source null if the write deleted the document
 */
public record Document(
        String id, Revision revision, @Nullable String routing, byte @Nullable [] source) {
    public static Document of(StoredDocument stored) {
        return new Document(
                stored.id(),
                new Revision(stored.version(), stored.seqNo(), stored.primaryTerm()),
                stored.routing(),
                stored.source());
    }

    public static Document readFrom(Decoder in) {
        return new Document(in.string(), Revision.readFrom(in), in.optionalString(), in.optional(Decoder::bytes));
    }

    public void writeTo(Encoder out) {
        revision.writeTo(out.string(id));
        out.optionalString(routing).optional(source, (bytes, _) -> out.bytes(bytes));
    }

    public boolean deleted() {
        return source == null;
    }

    public int sourceBytes() {
        return source == null ? 0 : source.length;
    }
}
