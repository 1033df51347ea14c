package io.sluice.catalog;

import io.sluice.access.Keyring;
import io.sluice.access.KeyringChange;
import io.sluice.binary.Decoder;
import io.sluice.binary.Formats;
import io.sluice.catalog.legacy.JobNotes;
import io.sluice.id.ShardId;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one write of the catalog changed, as the other nodes are told of it. It carries the new definitions, so that they
 * need not ask the store.
 *
 * @param indices those that differ
 * @param removed the names that the catalog no longer has
 * @param holds null if they are as they were, and likewise the parts after them, except the jobs
 * @param extensions without their keyring
 */
record CatalogDelta(
        long baseVersion,
        String clusterUuid,
        long version,
        long fence,
        List<IndexMetadata> indices,
        List<ShardId> deleted,
        List<Rebuild> rebuilds,
        List<String> removed,
        @Nullable RetentionHolds holds,
        @Nullable StoredScripts scripts,
        @Nullable StoredTemplates templates,
        @Tag(value = 1, critical = true) @Nullable CatalogExtensions extensions,
        @Tag(2) List<JobEntry> jobs,
        @Tag(value = 3, critical = true) @Nullable KeyringChange keyring) {
    static CatalogDelta between(Catalog base, Catalog next) {
        List<IndexMetadata> differing = new ArrayList<>();
        for (IndexMetadata index : next.indicesNotIn(base)) {
            IndexMetadata old = base.byUuid(index.uuid());
            if (old == null || !old.definition().equals(index.definition())) differing.add(index);
            else differing.add(index.with(index.definition().reference()));
        }
        CatalogExtensions extensions = next.extensions().with(Keyring.EMPTY);
        return new CatalogDelta(
                base.version(),
                next.clusterUuid(),
                next.version(),
                next.fence(),
                differing,
                next.deleted(),
                JobNotes.amongRebuilds(next),
                base.indicesNotIn(next).stream()
                        .map(IndexMetadata::name)
                        .filter(name -> !next.indices().containsKey(name))
                        .toList(),
                base.holds().equals(next.holds()) ? null : next.holds(),
                base.scripts().equals(next.scripts()) ? null : next.scripts(),
                base.templates().equals(next.templates()) ? null : next.templates(),
                base.extensions().with(Keyring.EMPTY).equals(extensions) ? null : extensions,
                next.jobs(),
                KeyringChange.between(
                        base.extensions().keyring(), next.extensions().keyring()));
    }

    /** The base must have {@link #baseVersion}. */
    Catalog applyTo(Catalog base) {
        List<IndexMetadata> whole = indices.stream()
                .map(index -> index.definition().isReference()
                        ? index.with(Objects.requireNonNull(base.byUuid(index.uuid()))
                                .definition())
                        : index)
                .toList();
        Keyring keys = base.extensions().keyring();
        return Catalog.of(clusterUuid, version, fence, base.table().with(whole, removed), deleted)
                .withDecoded(rebuilds, jobs)
                .with(holds == null ? base.holds() : holds)
                .with(scripts == null ? base.scripts() : scripts)
                .with(templates == null ? base.templates() : templates)
                .with((extensions == null ? base.extensions() : extensions)
                        .with(keyring == null ? keys : keyring.applyTo(keys)));
    }

    byte[] toBytes() {
        return Records.toBytes(this);
    }

    /** Raising the feature level ends with a delta, so every node that confirms it knows the new level. */
    static CatalogDelta fromBytes(byte[] bytes) {
        Decoder in = Decoder.message(bytes);
        CatalogDelta delta = Records.read(in, CatalogDelta.class);
        delta.indices.forEach(IndexMetadata::requireSound);
        Formats.learnOfVersion(in.format());
        return delta;
    }
}
