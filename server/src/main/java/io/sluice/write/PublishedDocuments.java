package io.sluice.write;

import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocuments;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Finds the documents of one checkpoint by their ids. It serves one thread at a time, while its reader is open. */
public final class PublishedDocuments {
    private final List<LeafReaderContext> segments;
    private final @Nullable TermsEnum[] ids;
    private final StoredDocuments stored;

    public PublishedDocuments(IndexReader reader) throws IOException {
        this.segments = reader.leaves();
        this.ids = new TermsEnum[segments.size()];
        this.stored = new StoredDocuments(reader);
    }

    public @Nullable Document find(String id) throws IOException {
        BytesRef term = new BytesRef(id);
        for (LeafReaderContext segment : segments) {
            TermsEnum own = ids[segment.ord];
            if (own == null)
                own = Terms.getTerms(segment.reader(), MetadataFields.ID).iterator();
            ids[segment.ord] = own;
            if (!own.seekExact(term)) continue;
            Bits live = segment.reader().getLiveDocs();
            PostingsEnum docs = own.postings(null, PostingsEnum.NONE);
            for (int doc = docs.nextDoc(); doc != PostingsEnum.NO_MORE_DOCS; doc = docs.nextDoc()) {
                if (live == null || live.get(doc)) return Document.of(stored.read(segment.docBase + doc, true));
            }
        }
        return null;
    }
}
