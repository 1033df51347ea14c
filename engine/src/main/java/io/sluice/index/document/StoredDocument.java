package io.sluice.index.document;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A document as the index holds it.
 *
 * @param source empty unless it was asked for
 */
public record StoredDocument(
        String id,
        @Nullable String routing,
        long version,
        long seqNo,
        long primaryTerm,
        IndexedBy indexedBy,
        byte[] source) {
    static StoredDocument decode(byte[] header, byte[] source) {
        Decoder in = new Decoder(header);
        return new StoredDocument(
                in.string(),
                in.optionalString(),
                in.number(),
                in.number(),
                in.number(),
                in.remaining() == 0 ? IndexedBy.UNKNOWN : new IndexedBy(in.number(), in.fixedLong()),
                source);
    }

    public byte[] encodeHeader() {
        return new Encoder()
                .string(id)
                .optionalString(routing)
                .number(version)
                .number(seqNo)
                .number(primaryTerm)
                .number(indexedBy.rules())
                .fixedLong(indexedBy.shape())
                .toBytes();
    }
}
