package io.sluice.catalog;

import io.sluice.binary.Decoder;
import io.sluice.binary.Formats;
import io.sluice.format.Envelope;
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
 */
public record CatalogObject(int format, Catalog catalog, List<Long> recentChanges) {
    static final int CHANGES_KEPT = 64;

    public static CatalogObject first(Catalog catalog) {
        return new CatalogObject(Formats.written(), catalog, List.of());
    }

    public CatalogObject next(Catalog changed, long changeId) {
        List<Long> changes = Stream.concat(
                        recentChanges.stream().skip(Math.max(0, recentChanges.size() + 1 - CHANGES_KEPT)),
                        Stream.of(changeId))
                .toList();
        return new CatalogObject(Formats.written(), changed.withVersion(catalog.version() + 1), changes);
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

    public byte[] encode() {
        return Envelope.CATALOG.wrap(out -> {
            catalog.withDefinitions(index -> index.definition().reference()).writeTo(out);
            out.list(recentChanges, (id, _) -> out.fixedLong(id));
            boolean hasRebuilds = !catalog.rebuilds().isEmpty();
            boolean writesTemplates = hasRebuilds || !catalog.templates().equals(StoredTemplates.NONE);
            boolean writesScripts = writesTemplates || !catalog.scripts().equals(StoredScripts.NONE);
            if (writesScripts || !catalog.holds().equals(RetentionHolds.NONE))
                catalog.holds().writeTo(out);
            if (writesScripts) catalog.scripts().writeTo(out);
            if (writesTemplates) catalog.templates().writeTo(out);
            if (hasRebuilds) out.list(catalog.rebuilds(), Rebuild::writeTo);
        });
    }

    public static CatalogObject decode(byte[] bytes) {
        Decoder in = Envelope.CATALOG.unwrap(bytes);
        if (in.format() == 1) return FirstFormat.decode(in.bytes());
        Catalog catalog = Catalog.readFrom(in);
        List<Long> changes = in.list(Decoder::fixedLong);
        if (in.remaining() > 0) catalog = catalog.with(RetentionHolds.readFrom(in));
        if (in.remaining() > 0) catalog = catalog.with(StoredScripts.readFrom(in));
        if (in.remaining() > 0) catalog = catalog.with(StoredTemplates.readFrom(in));
        if (in.remaining() > 0) catalog = catalog.withRebuilds(in.list(Rebuild::readFrom).stream());
        return new CatalogObject(in.format(), catalog, changes);
    }
}
