package io.sluice.index;

import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.writer.ShardWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Documents that no mapping has made, for tests that use a writer with no primary. */
public final class Unmapped {
    private Unmapped() {}

    public static StoredDocument document(
            String id, @Nullable String routing, long version, long seqNo, long term, byte[] source) {
        return new StoredDocument(id, routing, version, seqNo, term, IndexedBy.UNKNOWN, source);
    }

    public static @Nullable StoredDocument lookup(ShardWriter writer, String id, boolean withSource)
            throws IOException {
        ShardWriter.Found found = writer.find(id, withSource, List.of());
        return found == null ? null : found.document();
    }
}
