package io.sluice.catalog;

import io.sluice.binary.Decoder;
import io.sluice.binary.Formats;
import io.sluice.catalog.legacy.FirstFormat;
import io.sluice.catalog.legacy.JobNotes;
import io.sluice.format.Envelope;
import io.sluice.id.Ancestry;
import io.sluice.id.ShardId;
import io.sluice.schema.Appended;
import io.sluice.schema.Fixed64;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as it is stored. It only names each index's {@link Definition}, so those of one that was just decoded hold
 * nothing but their ids.
 *
 * @param format the version that it was read in. No node writes a newer one into the bucket than the catalog's.
 * @param recentChanges the ids of the last changes, newest last. A writer whose reply was lost finds out here whether
 *     its change landed, even after others have followed it.
 * @param ancestry of its versions, from feature level 4 on. Each process becomes an author with its first change
 */
public record CatalogObject(int format, Catalog catalog, List<Long> recentChanges, Ancestry ancestry) {
    static final int CHANGES_KEPT = 64;

    public static CatalogObject first(Catalog catalog) {
        return new CatalogObject(Formats.written(), catalog, List.of(), Ancestry.NONE);
    }

    public CatalogObject next(Catalog changed, long changeId) {
        return next(Formats.written(), changed, changeId);
    }

    CatalogObject nextInItsFormat(Catalog changed, long changeId) {
        return next(format, changed, changeId);
    }

    private CatalogObject next(int nextFormat, Catalog changed, long changeId) {
        List<Long> changes = Stream.concat(
                        recentChanges.stream().skip(Math.max(0, recentChanges.size() + 1 - CHANGES_KEPT)),
                        Stream.of(changeId))
                .toList();
        return new CatalogObject(nextFormat, changed.withVersion(catalog.version() + 1), changes, ancestry);
    }

    /** The same, as the first change of a process. */
    CatalogObject byNewAuthor() {
        return new CatalogObject(
                format,
                catalog,
                recentChanges,
                ancestry.continuedAt(catalog.version(), Long.hashCode(recentChanges.getLast())));
    }

    public Ancestry.Mark mark() {
        return new Ancestry.Mark(catalog.version(), ancestry.authorOf(catalog.version()));
    }

    /** For a state of the same cluster that was stored before this one was read. One that is too old to judge passes. */
    public boolean descendsFrom(Ancestry.Mark state) {
        return catalog.version() >= state.number() && !ancestry.contradicts(state);
    }

    /** Whether the two show different changes under one version, which a store with sound conditions never allows. */
    boolean contradicts(CatalogObject other) {
        long version = Math.min(catalog.version(), other.catalog.version());
        Long own = changeTo(version);
        Long others = other.changeTo(version);
        return own != null && others != null && !own.equals(others);
    }

    private @Nullable Long changeTo(long version) {
        long back = catalog.version() - version;
        return back < recentChanges.size() ? recentChanges.reversed().get((int) back) : null;
    }

    private record Body(
            String clusterUuid,
            long version,
            long fence,
            List<IndexMetadata> indices,
            List<ShardId> deleted,
            List<@Fixed64 Long> recentChanges,
            @Tag(1) @Appended RetentionHolds holds,
            @Tag(2) @Appended StoredScripts scripts,
            @Tag(3) @Appended StoredTemplates templates,
            @Tag(4) @Appended List<Rebuild> rebuilds,
            @Tag(value = 5, critical = true) CatalogExtensions extensions,
            @Tag(6) List<JobEntry> jobs,
            @Tag(7) List<Ancestry.Mark> ancestry) {}

    public byte[] encode() {
        return Envelope.CATALOG.encode(body());
    }

    byte[] encodeInItsFormat() {
        return Envelope.CATALOG.wrap(format, out -> Records.write(body(), out));
    }

    private Body body() {
        return new Body(
                catalog.clusterUuid(),
                catalog.version(),
                catalog.fence(),
                catalog.indices().values().stream()
                        .map(index -> index.with(index.definition().reference()))
                        .toList(),
                catalog.deleted(),
                recentChanges,
                catalog.holds(),
                catalog.scripts(),
                catalog.templates(),
                JobNotes.amongRebuilds(catalog),
                catalog.extensions(),
                catalog.jobs(),
                ancestry.starts());
    }

    public static CatalogObject decode(byte[] bytes) {
        Decoder in = Envelope.CATALOG.unwrap(bytes);
        if (in.format() == 1) return FirstFormat.decode(in.bytes());
        Body body = Records.read(in, Body.class);
        body.indices.forEach(IndexMetadata::requireSound);
        Catalog catalog = Catalog.of(
                        body.clusterUuid, body.version, body.fence, IndexTable.of(body.indices), body.deleted)
                .with(body.holds)
                .with(body.scripts)
                .with(body.templates)
                .with(body.extensions);
        return new CatalogObject(
                in.format(),
                catalog.withDecoded(body.rebuilds, body.jobs),
                body.recentChanges,
                new Ancestry(body.ancestry));
    }
}
