package io.sluice.write.primary;

import io.sluice.index.document.Amendment;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.writer.DocLocation;
import io.sluice.write.Document;
import io.sluice.write.Revision;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A document or its delete marker, with what a primary must know to amend it.
 *
 * @param place null if it has not been flushed
 */
record LatestDocument(
        Document document, IndexedBy indexedBy, @Nullable DocLocation place) {
    /** For a marker, or a document that is not in the index. It is never amended. */
    static @Nullable LatestDocument unindexed(@Nullable Document document) {
        return document == null ? null : new LatestDocument(document, new IndexedBy(IndexedBy.NEVER_CURRENT, 0), null);
    }

    long seqNo() {
        return document.revision().seqNo();
    }

    LatestDocument withoutSource() {
        return new LatestDocument(
                new Document(document.id(), document.revision(), document.routing(), new byte[0]), indexedBy, place);
    }

    LatestDocument amendedBy(@Nullable Amendment later) {
        if (later == null) return this;
        Revision revision = new Revision(later.version(), later.seqNo(), later.primaryTerm());
        byte[] source = later.applyTo(Objects.requireNonNull(document.source()));
        return new LatestDocument(new Document(document.id(), revision, document.routing(), source), indexedBy, place);
    }
}
