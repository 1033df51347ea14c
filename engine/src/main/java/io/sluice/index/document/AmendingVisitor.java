package io.sluice.index.document;

import io.sluice.source.MemberChoice;
import java.io.IOException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.StoredFieldVisitor;

/** Shows another visitor a document's stored fields as an amendment leaves them. */
public final class AmendingVisitor extends SourceVisitor {
    private final Amendment amendment;
    private final StoredFieldVisitor visitor;
    private byte[] source = new byte[0];

    public AmendingVisitor(Amendment amendment, StoredFieldVisitor visitor) {
        this.amendment = amendment;
        this.visitor = visitor;
    }

    /** An amendment edits no long text, so it fits a source without them too. */
    @Override
    public MemberChoice members() {
        return visitor instanceof SourceVisitor own ? own.members() : MemberChoice.ALL;
    }

    @Override
    public Status needsField(FieldInfo field) throws IOException {
        return visitor.needsField(field);
    }

    @Override
    public void binaryField(FieldInfo field, byte[] value) throws IOException {
        visitor.binaryField(field, amended(field.name, value));
    }

    private byte[] amended(String field, byte[] value) {
        return switch (field) {
            case MetadataFields.HEADER ->
                amendment.applyTo(StoredDocument.decode(value, new byte[0])).encodeHeader();
            case MetadataFields.SOURCE -> {
                source = amendment.applyTo(value);
                yield source;
            }
            // A reader of sources does without the counts, but a merge stores them.
            case MetadataFields.SPELLINGS ->
                visitor instanceof SourceVisitor ? value : new Spellings(source, value).recountedNotes();
            default -> value;
        };
    }
}
