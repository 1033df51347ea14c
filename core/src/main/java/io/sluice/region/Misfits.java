package io.sluice.region;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogRules;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * What the leader's catalog allows may break the {@link CatalogRules} of this one, which has indices of its own. The change would be refused
 * whole, and so hold up every follower.
 */
final class Misfits {
    private Misfits() {}

    /** The mirrored catalog, in which no follower has come to claim the writes of an alias that another index claims. */
    static Catalog withOneWriteIndex(Catalog before, Catalog mirrored) {
        Catalog next = mirrored;
        for (IndexMetadata index : mirrored.indicesNotIn(before)) {
            IndexMetadata was = before.byUuid(index.uuid());
            Catalog soFar = next;
            List<String> contested = index.aliases()
                    .propertyStream()
                    .map(Map.Entry::getKey)
                    .filter(alias -> CatalogRules.claimsWrites(index, alias)
                            && (was == null || !CatalogRules.claimsWrites(was, alias))
                            && CatalogRules.claimantsOf(alias, soFar).size() > 1)
                    .toList();
            if (contested.isEmpty()) continue;
            ObjectNode aliases = index.aliases().deepCopy();
            contested.forEach(alias -> aliases.withObjectProperty(alias).remove(CatalogRules.WRITE_INDEX));
            IndexMetadata yielding = index.withAliases(aliases);
            // With nothing else new it keeps its version, as any that is the same does.
            boolean isSame = was != null
                    && was.requireRegion().filling() == index.requireRegion().filling()
                    && was.requireRegion().era() == index.requireRegion().era()
                    && yielding.with(was.requireRegion()).equals(was);
            next = next.with(was != null && isSame ? was : yielding);
        }
        return next;
    }

    /** What {@code mirror} makes of the catalog once each follower is paused whose change there is no room for. */
    static Catalog mirroredWithout(Catalog own, UnaryOperator<Catalog> mirror, CatalogRules rules) {
        Catalog mirrored = mirror.apply(own);
        if (rules.refusal(own, mirrored) == null) return mirrored;
        Catalog paused = own;
        for (IndexMetadata index : mirrored.indicesNotIn(own)) {
            IndexMetadata was = own.byUuid(index.uuid());
            if (was == null) continue;
            Catalog without = mirrored.with(was);
            SluiceException refusal = rules.refusal(without, mirrored);
            if (refusal == null) continue;
            paused = paused.with(
                    MirroredIndices.paused(was, "this cluster cannot take its leader's change: " + refusal.reason()));
            mirrored = without;
        }
        return mirror.apply(paused);
    }
}
