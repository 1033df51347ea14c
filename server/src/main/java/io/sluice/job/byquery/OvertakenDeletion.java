package io.sluice.job.byquery;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexTarget;
import io.sluice.write.LastCopies;
import io.sluice.write.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Has a deletion choose in a rebuild's source, if the switch came after its request. Only the source knows what was published by then. The
 * job then goes over to the target as any other does.
 *
 * @param atArrival the catalog that the node had when the request came. It may be old, so only the target's primaries can tell which was first
 */
record OvertakenDeletion(Catalog atArrival, Catalog now) {
    /** Throws a 503 if neither index can give the matches. */
    <T> T choose(List<IndexTarget> targets, Supplier<T> inThose, Function<List<IndexTarget>, T> inOthers) {
        List<IndexTarget> switched = targets.stream()
                .filter(target -> atArrival.rebuildInto(target.index().uuid()) != null)
                .toList();
        try {
            return inThose.get();
        } catch (SluiceException e) {
            // Of several switches, some may have come before the request.
            if (!e.type().equals(LastCopies.TOO_NEW) || switched.size() != 1) throw e;
            IndexTarget target = switched.getFirst();
            Rebuild rebuild = atArrival.rebuildInto(target.index().uuid());
            IndexMetadata source = rebuild == null ? null : now.byUuid(rebuild.source());
            if (source == null || !wouldBeLeft(source, target, targets)) throw e;
            List<IndexTarget> earlier = new ArrayList<>(targets);
            earlier.set(
                    targets.indexOf(target),
                    new IndexTarget(source.withAliases(target.index().aliases()), target.aliases()));
            try {
                return inOthers.apply(earlier);
            } catch (SluiceException again) {
                throw again.status() == 404 ? e : again;
            }
        }
    }

    private boolean wouldBeLeft(IndexMetadata source, IndexTarget target, List<IndexTarget> targets) {
        return !target.aliases().isEmpty()
                && Lineage.forebears(target.index(), now).contains(source.uuid())
                && targets.stream().noneMatch(other -> other.index().uuid().equals(source.uuid()));
    }
}
