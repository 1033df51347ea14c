package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/** One state of one document: its version, and the operation that made it. */
public record Revision(long version, long seqNo, long term) {
    /** What OpenSearch reports when a script declines to create a document. */
    public static final Revision NONE = new Revision(-1, -2, 0);

    public static Revision readFrom(Decoder in) {
        return new Revision(in.number(), in.number(), in.number());
    }

    public void writeTo(Encoder out) {
        out.number(version).number(seqNo).number(term);
    }
}
