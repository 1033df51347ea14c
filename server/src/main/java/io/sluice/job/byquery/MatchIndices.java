package io.sluice.job.byquery;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexTarget;
import io.sluice.source.Wildcards;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.LastCopies;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.Addressing;
import io.sluice.write.route.WriteRouter.Item;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The indices that hold a job's matches: those in which they were chosen, or the targets that rebuilds have since switched to.
 *
 * @param heirs the uuid of each such target, by that of each index that held the matches before it
 */
record MatchIndices(QueryOrder order, List<MatchSource> sources, Map<String, String> heirs) {
    MatchSource sourceOf(ListedMatch match) {
        return sources.get(match.source());
    }

    String uuidOf(MatchSource source) {
        return uuidOf(source.shard().indexUuid());
    }

    String uuidOf(String chosenIn) {
        return heirs.getOrDefault(chosenIn, chosenIn);
    }

    Item item(ListedMatch match, IndexMetadata index, WriteCondition condition, Operation.Action action) {
        var operation = new Operation(match.document().id(), match.document().routing(), condition, action);
        MatchSource source = sourceOf(match);
        return index.uuid().equals(source.shard().indexUuid())
                ? new Item(index, source.shard(), operation)
                : Item.of(index, operation);
    }

    Item get(ListedMatch match, IndexMetadata index) {
        return item(match, index, WriteCondition.NONE, new Operation.Get(true));
    }

    /** Throws unless one of the targets still shows the source's documents. */
    IndexTarget among(List<IndexTarget> targets, MatchSource source) {
        return targets.stream()
                .filter(now -> now.index().uuid().equals(uuidOf(source)) && isSeenAlike(source, now))
                .findFirst()
                .orElseThrow(() -> changed(source));
    }

    /** A pattern that matches an index's own name passes by its aliases' filters, and may match only one of a rebuild's two names. */
    private boolean isSeenAlike(MatchSource source, IndexTarget now) {
        if (source.isSeenAlikeIn(now, order)) return true;
        List<String> aliases = namedAliasesOf(now.index()).toList();
        if (aliases.isEmpty() || now.index().uuid().equals(source.shard().indexUuid())) return false;
        boolean byOwnName = Wildcards.matchesAny(order.indices().parts(), source.index());
        return source.isSeenAlikeIn(new IndexTarget(now.index(), byOwnName ? List.of() : aliases), order);
    }

    /** The matches of a deleted index count as gone with it, unless the job's names have come to lead to another that may have them. */
    void requireGone(MatchSource source, Catalog catalog) {
        Set<String> known = ownUuids();
        for (IndexTarget now : order.indices().targets(catalog)) {
            String name = now.index().name();
            boolean mayHaveThem = !now.aliases().isEmpty()
                    || isRestored(now.index(), catalog)
                    || FirstSeqNo.of(now.index()) > 0
                    || (order.indices().parts().contains(name) && !name.equals(source.index()));
            if (mayHaveThem && !known.contains(now.index().uuid())) throw changed(source);
        }
    }

    /** Or cloned, or rewound: it did not begin empty. */
    private static boolean isRestored(IndexMetadata index, Catalog catalog) {
        return catalog.holds().loans().stream().anyMatch(loan -> loan.borrower().equals(index.uuid()));
    }

    /** A deleted index lists nothing, which must not pass for all of its matches. */
    void requireListedWhole(Catalog catalog) {
        for (MatchSource source : sources) {
            if (catalog.byUuid(uuidOf(source)) != null) continue;
            if (order.copy() != null) throw SluiceException.indexNotFound(source.index());
            requireGone(source, catalog);
        }
    }

    /** What would enter {@link #heirs} if the job followed the switches that the catalog shows. */
    Map<String, String> newSuccessorsIn(Catalog catalog) {
        Map<String, String> found = new TreeMap<>();
        try {
            List<IndexTarget> targets = order.indices().targets(catalog);
            Map<String, IndexMetadata> reached =
                    targets.stream().collect(Collectors.toMap(now -> now.index().uuid(), IndexTarget::index));
            Set<String> own = ownUuids();
            for (IndexTarget now : targets) {
                String parent = Lineage.forebears(now.index(), catalog).stream()
                        .filter(own::contains)
                        .findFirst()
                        .orElse(null);
                String uuid = now.index().uuid();
                if (parent == null || own.contains(uuid)) continue;
                IndexMetadata old = reached.get(parent);
                if (old != null && !aliasesWentOver(old, now.index())) continue;
                for (MatchSource source : sources) {
                    if (uuidOf(source).equals(parent)
                            && isSeenAlike(source, now)
                            && switchedSinceStart(source, now.index(), catalog))
                        found.put(source.shard().indexUuid(), uuid);
                }
            }
            return found;
        } catch (SluiceException _) {
            // Its names lead nowhere, which its next round reports.
            return Map.of();
        }
    }

    /** The target of an earlier switch, which was undone, lacks what its source has taken since. So does all that was made from it. */
    private boolean switchedSinceStart(MatchSource source, IndexMetadata last, Catalog catalog) {
        List<String> earlier = Lineage.forebearsBackTo(uuidOf(source), last, catalog);
        IndexMetadata first =
                earlier.size() == 1 ? last : Objects.requireNonNull(catalog.byUuid(earlier.get(earlier.size() - 2)));
        return LastCopies.of(first).catalogVersion() >= source.catalogVersion();
    }

    /** Enters those targets, also under the indices between, which may be deleted and then no longer tell what they were made from. */
    void goOver(Map<String, String> newSuccessors, Catalog catalog) {
        newSuccessors.forEach((chosenIn, target) -> {
            IndexMetadata index = catalog.byUuid(target);
            if (index != null)
                Lineage.forebearsBackTo(uuidOf(chosenIn), index, catalog)
                        .forEach(passed -> heirs.putIfAbsent(passed, target));
            heirs.put(chosenIn, target);
        });
    }

    /** The uuids of the indices without which the job could not follow those switches. */
    Stream<String> neededIn(Catalog catalog) {
        return newSuccessorsIn(catalog).entrySet().stream()
                .flatMap(heir -> Lineage.forebearsBackTo(
                        uuidOf(heir.getKey()), Objects.requireNonNull(catalog.byUuid(heir.getValue())), catalog)
                        .stream());
    }

    /** A pattern that matches an alias goes with it, though it still matches the old index too. That index's own name stays. */
    private boolean aliasesWentOver(IndexMetadata old, IndexMetadata target) {
        return !order.indices().parts().contains(old.name())
                && namedAliasesOf(old).findAny().isEmpty()
                && namedAliasesOf(target).findAny().isPresent();
    }

    /** Throws a 403 if the names also reach the target of that index's rebuild, but the job would not go over to it at the switch. */
    static void requireWayToTarget(IndexMetadata index, QueryOrder order, Catalog catalog) {
        Rebuild rebuild = catalog.rebuildFrom(index.uuid());
        if (rebuild == null) return;
        if (!order.indices().parts().contains(index.name())
                && namedAliasesOf(index, order).findAny().isPresent()) return;
        for (IndexMetadata reached : order.indices().indices(catalog)) {
            if (reached.uuid().equals(rebuild.target())) throw Rebuild.takesNoWrites(reached);
        }
    }

    /** Those that the job's names match, even if they match the index itself too. */
    Stream<String> namedAliasesOf(IndexMetadata index) {
        return namedAliasesOf(index, order);
    }

    static Stream<String> namedAliasesOf(IndexMetadata index, QueryOrder order) {
        List<String> parts = order.indices().parts();
        return index.aliases().properties().stream()
                .map(Map.Entry::getKey)
                .filter(alias -> parts.stream().anyMatch(part -> Wildcards.matches(part, alias))
                        && !parts.contains("-" + alias));
    }

    /** What the job's names lead to. Throws if it has a switch to follow first, or if an alias has left it behind. */
    List<IndexTarget> targetsIn(Catalog catalog) {
        Map<String, String> newSuccessors = newSuccessorsIn(catalog);
        for (MatchSource source : sources) {
            if (newSuccessors.containsKey(source.shard().indexUuid())) throw changed(source);
        }
        List<IndexTarget> targets = order.indices().targets(catalog);
        Set<String> own = ownUuids();
        for (IndexMetadata index : order.indices().andClosed().indices(catalog)) {
            if (own.contains(index.uuid()) || namedAliasesOf(index).findAny().isEmpty()) continue;
            for (MatchSource source : sources) {
                if (mayHaveMatchesOf(source, index, catalog)) throw changed(source);
            }
        }
        requireNoTargetLeftBehind(catalog);
        return targets;
    }

    /** Whether it writes where it reads, by names that may come to reach another index beside its own. */
    boolean mayLeaveATargetBehind() {
        List<String> parts = order.indices().parts();
        return order.copy() == null && (parts.size() > 1 || Wildcards.isPattern(parts.getFirst()));
    }

    /**
     * Throws if the names reach a rebuild's target that has stopped getting the job's writes, and no alias has gone there to take the job
     * along. Nor does any primary then refuse a write that the switch overtook, so ask the latest catalog after the job's last write.
     */
    void requireNoTargetLeftBehind(Catalog catalog) {
        if (!mayLeaveATargetBehind()) return;
        Set<String> own = ownUuids();
        List<IndexMetadata> others = order.indices().indices(catalog).stream()
                .filter(index -> !own.contains(index.uuid())
                        && index.definition().damage() == null
                        && catalog.rebuildInto(index.uuid()) == null
                        && !isRestored(index, catalog))
                .toList();
        for (MatchSource source : sources) {
            List<IndexMetadata> switched = others.stream()
                    .filter(index -> mayHaveReplaced(source, index, own, catalog))
                    .toList();
            if (!switched.isEmpty()
                    && switched.stream().flatMap(this::namedAliasesOf).noneMatch(source::mayHaveHad))
                throw new SluiceException(
                        503,
                        Addressing.ALIAS_CHANGED,
                        order.indices().parts() + " has come to stand for ["
                                + switched.getFirst().name()
                                + "] too, which was rebuilt meanwhile and may lack the job's work on ["
                                + source.index() + "]");
        }
    }

    private boolean mayHaveReplaced(MatchSource source, IndexMetadata index, Set<String> own, Catalog catalog) {
        IndexMetadata present = catalog.byUuid(uuidOf(source));
        if (Lineage.of(index).equals(Lineage.NONE)) {
            return present == null ? FirstSeqNo.of(index) > 0 : FirstSeqNo.of(index) > FirstSeqNo.of(present);
        }
        if (present != null && Lineage.isOfAnotherLine(index, present)) return false;
        List<String> earlier = Lineage.forebears(index, catalog);
        if (earlier.isEmpty() || LastCopies.of(index).catalogVersion() < source.catalogVersion()) return false;
        // A deleted index no longer tells which of its line it was made from, unless the job itself has been there.
        return earlier.contains(uuidOf(source))
                || (catalog.byUuid(earlier.getLast()) == null
                        && earlier.stream().noneMatch(uuid -> own.contains(uuid) || heirs.containsKey(uuid)));
    }

    /** If so, the work would be missing where an alias leads, though a pattern may still reach the job's index by its name. */
    private boolean mayHaveMatchesOf(MatchSource source, IndexMetadata aliased, Catalog catalog) {
        IndexMetadata present = catalog.byUuid(uuidOf(source));
        if (present == null) return false;
        List<String> earlier = Lineage.forebears(present, catalog);
        // A closed index may have had its alias from the start, and been passed over.
        if (aliased.closed())
            return namedAliasesOf(present).findAny().isEmpty()
                    && (earlier.contains(aliased.uuid())
                            || Lineage.forebears(aliased, catalog).contains(present.uuid()));
        if (earlier.contains(aliased.uuid())) return true;
        // An alias that is new on a copy has left nothing behind.
        return namedAliasesOf(aliased).anyMatch(source::mayHaveHad)
                && Stream.concat(
                                Stream.of(present),
                                earlier.stream().map(catalog::byUuid).filter(Objects::nonNull))
                        .anyMatch(held -> Lineage.mayStemFrom(aliased, held, catalog));
    }

    private Set<String> ownUuids() {
        return sources.stream().map(this::uuidOf).collect(Collectors.toSet());
    }

    SluiceException changed(MatchSource source) {
        return new SluiceException(
                503,
                Addressing.ALIAS_CHANGED,
                order.indices().parts() + " no longer stands for the documents that were chosen in [" + source.index()
                        + "]");
    }
}
