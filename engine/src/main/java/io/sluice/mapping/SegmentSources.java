package io.sluice.mapping;

import io.sluice.error.SluiceException;
import io.sluice.index.document.Families;
import io.sluice.index.document.StoredDocuments;
import io.sluice.index.reader.LiveSegment;
import io.sluice.json.RawJson;
import io.sluice.source.SourceFilter;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The sources of one segment's documents, for queries, which know nothing of how they are stored. One thread at a time may use it. */
public final class SegmentSources {
    private final LeafReader segment;
    private final StoredDocuments documents;
    private final SourceFilter.Compiled shown;
    private final @Nullable FixedBitSet roots;

    public SegmentSources(LeafReader segment, SourceFilter shown) throws IOException {
        this.segment = segment;
        this.shown = shown.compiled();
        this.documents = new StoredDocuments(segment);
        Families families = LiveSegment.familiesOf(segment);
        this.roots = families == null ? null : families.roots();
    }

    /** For a nested object, a source with nothing but that object, at its full path. */
    public byte[] ofAnyLevel(int doc, Schema schema) throws IOException {
        NestedPlace nested = NestedPlace.of(segment, doc, schema);
        return shown.apply(
                nested == null
                        ? documents.whole(doc).source()
                        : nested.alone(documents.whole(nested.root()).source()));
    }

    public RawJson of(int doc) throws IOException {
        if (roots != null && !roots.get(doc))
            throw SluiceException.illegalArgument("[params._source] is not supported for a nested object. Use [doc]");
        return RawJson.of(shown.apply(documents.read(doc, true).source()));
    }
}
