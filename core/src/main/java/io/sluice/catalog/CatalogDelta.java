package io.sluice.catalog;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one write of the catalog changed, as the other nodes are told of it. It carries the new definitions, so that they
 * need not ask the store.
 *
 * @param changed the new catalog, with only those indices that differ
 * @param removed the names that it no longer has
 * @param holds null if they are as they were
 * @param scripts likewise
 * @param templates likewise
 */
record CatalogDelta(
        long baseVersion,
        Catalog changed,
        List<String> removed,
        @Nullable RetentionHolds holds,
        @Nullable StoredScripts scripts,
        @Nullable StoredTemplates templates) {
    static CatalogDelta between(Catalog base, Catalog next) {
        List<IndexMetadata> differing = new ArrayList<>();
        for (IndexMetadata index : next.indices().values()) {
            IndexMetadata old = base.byUuid(index.uuid());
            if (old == null || !old.definition().equals(index.definition())) differing.add(index);
            else if (!old.equals(index))
                differing.add(index.with(index.definition().reference()));
        }
        return new CatalogDelta(
                base.version(),
                next.withIndices(differing),
                base.indices().keySet().stream()
                        .filter(name -> !next.indices().containsKey(name))
                        .toList(),
                base.holds().equals(next.holds()) ? null : next.holds(),
                base.scripts().equals(next.scripts()) ? null : next.scripts(),
                base.templates().equals(next.templates()) ? null : next.templates());
    }

    /** The base must have {@link #baseVersion}. */
    Catalog applyTo(Catalog base) {
        Map<String, IndexMetadata> indices = new TreeMap<>(base.indices());
        removed.forEach(indices::remove);
        changed.indices()
                .forEach((name, index) -> indices.put(
                        name,
                        index.definition().isReference()
                                ? index.with(Objects.requireNonNull(base.byUuid(index.uuid()))
                                        .definition())
                                : index));
        return changed.withIndices(indices.values())
                .with(holds == null ? base.holds() : holds)
                .with(scripts == null ? base.scripts() : scripts)
                .with(templates == null ? base.templates() : templates);
    }

    byte[] toBytes() {
        return toBytes(new Encoder());
    }

    byte[] toBytes(Encoder out) {
        changed.writeTo(out.number(baseVersion));
        return out.list(changed.rebuilds(), Rebuild::writeTo)
                .strings(removed)
                .optional(holds, RetentionHolds::writeTo)
                .optional(scripts, StoredScripts::writeTo)
                .optional(templates, StoredTemplates::writeTo)
                .toBytes();
    }

    static CatalogDelta fromBytes(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new CatalogDelta(
                in.number(),
                Catalog.readFrom(in).withRebuilds(in.list(Rebuild::readFrom).stream()),
                in.strings(),
                in.optional(RetentionHolds::readFrom),
                in.optional(StoredScripts::readFrom),
                in.optional(StoredTemplates::readFrom));
    }
}
