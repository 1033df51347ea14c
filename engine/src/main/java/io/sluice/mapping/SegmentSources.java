package io.sluice.mapping;

import io.sluice.index.document.StoredDocuments;
import io.sluice.json.RawJson;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;

/** The sources of one segment's documents, for queries, which know nothing of how they are stored. One thread at a time may use it. */
public final class SegmentSources {
    private final StoredDocuments documents;

    public SegmentSources(LeafReader segment) throws IOException {
        this.documents = new StoredDocuments(segment);
    }

    public RawJson of(int doc) throws IOException {
        return RawJson.of(documents.read(doc, true).source());
    }
}
