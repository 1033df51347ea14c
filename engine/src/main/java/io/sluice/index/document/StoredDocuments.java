package io.sluice.index.document;

import io.sluice.source.MemberChoice;
import java.io.IOException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.index.StoredFields;
import org.jspecify.annotations.Nullable;

/** Reads documents by doc id, in any order. It serves one thread at a time, while its reader is open. */
public final class StoredDocuments {
    private static final byte[] NONE = new byte[0];

    private final IndexReader reader;
    private final StoredFields fields;
    private @Nullable StoredDocument lastWhole;
    private int lastDocId;

    /** Doc ids are those of this reader, which may be a shard's or one leaf. */
    public StoredDocuments(IndexReader reader) throws IOException {
        this.reader = reader;
        this.fields = reader.storedFields();
    }

    /** Starts reading a document from the disk, so that the waits for several overlap. */
    public void prefetch(int docId) throws IOException {
        fields.prefetch(docId);
    }

    public StoredDocument read(int docId, boolean withSource) throws IOException {
        return read(docId, withSource, MemberChoice.ALL);
    }

    /** With its source, which must not be changed. The last is kept, since a hit's inner hits each need it again. */
    public StoredDocument whole(int docId) throws IOException {
        if (lastWhole == null || docId != lastDocId) lastWhole = read(docId, true);
        lastDocId = docId;
        return lastWhole;
    }

    /** Texts that are not wanted may be empty in the source. */
    public StoredDocument read(int docId, boolean withSource, MemberChoice members) throws IOException {
        Visitor visitor = new Visitor(withSource, members);
        fields.document(docId, visitor);
        StoredDocument stored = StoredDocument.decode(visitor.header, visitor.source);
        if (visitor.spellings.length == 0) return stored;
        LeafReaderContext segment = reader.leaves().get(ReaderUtil.subIndex(docId, reader.leaves()));
        byte[] source = new Spellings(visitor.source, visitor.spellings)
                .whole(stored.id(), segment.reader(), docId - segment.docBase);
        return StoredDocument.decode(visitor.header, source);
    }

    private static final class Visitor extends SourceVisitor {
        private final MemberChoice members;
        private final boolean withSource;
        private byte[] header = NONE;
        private byte[] source = NONE;
        private byte[] spellings = NONE;

        Visitor(boolean withSource, MemberChoice members) {
            this.withSource = withSource;
            this.members = members;
        }

        @Override
        public MemberChoice members() {
            return members;
        }

        @Override
        public Status needsField(FieldInfo field) {
            boolean needed = field.name.equals(MetadataFields.HEADER) || withSource;
            return needed ? Status.YES : Status.STOP;
        }

        @Override
        public void binaryField(FieldInfo field, byte[] value) {
            if (field.name.equals(MetadataFields.HEADER)) header = value;
            else if (field.name.equals(MetadataFields.SOURCE)) source = value;
            else if (field.name.equals(MetadataFields.SPELLINGS)) spellings = value;
        }
    }
}
