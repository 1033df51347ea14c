package io.sluice.region;

import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.Region;
import io.sluice.id.Ancestry;
import io.sluice.json.Json;
import java.util.List;
import java.util.TreeMap;

/** The catalogs of two regions, with no nodes. An index's uuid is its cluster's and its name. */
final class Catalogs {
    private Catalogs() {}

    static Catalog cluster(String name) {
        return new Catalog(name, 10, new TreeMap<>(), List.of());
    }

    static IndexMetadata index(String cluster, String name, String... aliases) {
        var all = Json.object();
        for (String alias : aliases) all.putObject(alias);
        return new IndexMetadata(name, cluster + "-" + name, 0, 2, 1, 1_000, Json.object(), Json.object(), 1, all);
    }

    /** The target of a rebuild after its switch, whose two shards each have copies up to 9. */
    static IndexMetadata switched(IndexMetadata source, IndexMetadata target) {
        return target.revised(IndexOrigin.NONE
                .withSource(source.uuid(), false, List.of())
                .with(new IndexOrigin.SwitchPoint(List.of(9L, 9L), List.of(9L, 9L), 10)));
    }

    static CatalogObject stored(Catalog catalog) {
        return new CatalogObject(7, catalog, List.of(), Ancestry.NONE.continuedAt(1, 1));
    }

    static Catalog following(Catalog own, Catalog theirs, String... names) {
        Catalog next = own;
        for (String name : names) {
            IndexMetadata source = theirs.indices().get(name);
            next = next.with(index(own.clusterUuid(), name)
                    .with(source.definition())
                    .with(Region.following(Region.Peer.of(theirs, source, 0))));
        }
        return mirrored(next, theirs);
    }

    static Catalog mirrored(Catalog own, Catalog theirs) {
        return mirrored(own, theirs, GlobalMirror.Occasion.ROUTINE);
    }

    static Catalog mirrored(Catalog own, Catalog theirs, GlobalMirror.Occasion occasion) {
        Catalog next = new MirroredIndices(stored(theirs)).apply(own);
        GlobalMirror items = new GlobalMirror(stored(theirs), own, occasion, (Attachment _) -> false);
        return items.apply(next, items.needed(), List.of(), next.indices().values());
    }
}
