package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Keys;
import io.sluice.schema.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Something of a user's that is too large for the catalog, such as a ranking model. The catalog names an immutable object, which is
 * uploaded and cleaned up as a definition is. So a tag means the same bytes on every node, for ever.
 *
 * @param kind says what reads it, and keeps the names of different kinds apart
 * @param bytes of the object
 * @param object null in a stored catalog. A change that brings it has it uploaded, under a new tag, and a snapshot may hold it whole
 */
@SuppressWarnings("ArrayRecordComponent")
public record Attachment(
        @Tag(1) String kind,
        @Tag(2) String name,
        @Tag(3) long tag,
        @Tag(4) long bytes,
        @Tag(5) byte @Nullable [] object) {

    /** A new one. It compresses the content, so do not call it inside a change. */
    public static Attachment of(String kind, String name, byte[] content) {
        Formats.requireLevel(Formats.TAGGED_LEVEL, "storing [" + name + "]");
        byte[] object = Envelope.ATTACHMENT.wrapPacked(content);
        return new Attachment(kind, name, Integer.toUnsignedLong(Arrays.hashCode(object)), object.length, object);
    }

    public static byte[] contentOf(byte[] object) {
        return Envelope.ATTACHMENT.unwrapPacked(object);
    }

    public boolean is(String otherKind, String otherName) {
        return kind.equals(otherKind) && name.equals(otherName);
    }

    public String key() {
        return Keys.attachment(tag);
    }

    /** The same object, which is not uploaded again if it has been. */
    public Attachment renamed(String otherKind, String otherName) {
        return new Attachment(otherKind, otherName, tag, bytes, object);
    }

    Attachment uploadedAs(long newTag) {
        return new Attachment(kind, name, newTag, bytes, null);
    }

    CorruptDataException missing() {
        return new CorruptDataException(key() + ", which holds [" + name + "], is missing from the bucket");
    }

    /** Throws if the bucket has lost it. For fibers only. */
    public Attachment requireStored(Requests requests) {
        if (requests.getStart(key(), 1) == null) throw missing();
        return this;
    }

    /** With its object. For fibers only. */
    public Attachment readWhole(Requests requests) {
        BlobStore.Blob blob = requests.get(key());
        if (blob == null) throw missing();
        var _ = Envelope.ATTACHMENT.unwrap(blob.bytes());
        return new Attachment(kind, name, tag, bytes, blob.bytes());
    }
}
