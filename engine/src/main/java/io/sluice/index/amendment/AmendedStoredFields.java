package io.sluice.index.amendment;

import io.sluice.index.document.AmendingVisitor;
import io.sluice.index.document.Amendment;
import java.io.IOException;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.index.StoredFieldVisitor;

/** Headers and sources as their amendments leave them. */
final class AmendedStoredFields extends StoredFieldsReader {
    private final StoredFieldsReader original;
    private final Amendments amendments;

    AmendedStoredFields(StoredFieldsReader original, Amendments amendments) {
        this.original = original;
        this.amendments = amendments;
    }

    @Override
    public void document(int doc, StoredFieldVisitor visitor) throws IOException {
        Amendment amendment = amendments.find(doc);
        original.document(doc, amendment == null ? visitor : new AmendingVisitor(amendment, visitor));
    }

    @Override
    public void prefetch(int doc) throws IOException {
        original.prefetch(doc);
    }

    @Override
    public StoredFieldsReader clone() {
        return new AmendedStoredFields(original.clone(), amendments);
    }

    @Override
    public StoredFieldsReader getMergeInstance() throws IOException {
        return new AmendedStoredFields(original.getMergeInstance(), amendments);
    }

    @Override
    public void finishMerge() throws IOException {
        original.finishMerge();
    }

    @Override
    public void checkIntegrity() throws IOException {
        original.checkIntegrity();
    }

    @Override
    public void close() throws IOException {
        original.close();
    }
}
