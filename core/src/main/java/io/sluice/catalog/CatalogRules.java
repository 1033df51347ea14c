package io.sluice.catalog;

import io.sluice.error.SluiceException;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What every change of the catalog must keep, whoever makes it. {@link ChangeBatch} asks, so no caller can leave a rule out. A rule
 * refuses only what a change makes worse, so a catalog that an earlier release has stored can still be changed and mended. Immutable.
 */
public final class CatalogRules {
    /** Every node keeps them all, and the catalog's object is written whole. */
    public static final int MAX_ALIASES = 250_000;

    public static final String WRITE_INDEX = "is_write_index";

    /** For whoever does not know the cluster's nodes, and so adds no index. */
    public static final CatalogRules WITH_ANY_SHARDS = new CatalogRules(() -> Long.MAX_VALUE);

    private interface Rule {
        void check(CatalogChange change);
    }

    private final LongSupplier shardLimit;
    private final List<Rule> rules;

    public CatalogRules(LongSupplier shardLimit) {
        this.shardLimit = shardLimit;
        this.rules = List.of(
                LevelRule::check,
                References::check,
                CatalogRules::namesAreUnique,
                CatalogRules::scriptIdsAreUnique,
                CatalogRules::aliasesHaveOneWriteIndex,
                this::shardsFit,
                CatalogRules::aliasesFit,
                CatalogRules::schedulesFit);
    }

    /** Throws what storing the change would. Whoever has much to do before it stores one may ask ahead. */
    public void check(Catalog before, Catalog after) {
        CatalogChange change = new CatalogChange(before, after);
        for (Rule rule : rules) rule.check(change);
    }

    /** What {@link #check} would throw, or null. */
    public @Nullable SluiceException refusal(Catalog before, Catalog after) {
        try {
            check(before, after);
            return null;
        } catch (SluiceException refusal) {
            return refusal;
        }
    }

    public static SluiceException tooManyAliases() {
        return SluiceException.illegalArgument(
                "a cluster can have " + MAX_ALIASES + " aliases, counting one for each index that it is on");
    }

    /** Whether the index says of itself that it takes the alias's writes. */
    public static boolean claimsWrites(IndexMetadata index, String alias) {
        return index.aliases().path(alias).path(WRITE_INDEX).asBoolean();
    }

    private static void namesAreUnique(CatalogChange change) {
        for (IndexMetadata index : change.indices()) {
            requireOneMeaning(index.name(), change);
            change.newAliasesOf(index).forEach(alias -> requireOneMeaning(alias.getKey(), change));
        }
    }

    private static void requireOneMeaning(String name, CatalogChange change) {
        if (isIndexAndAlias(name, change.after()) && !isIndexAndAlias(name, change.before()))
            throw SluiceException.illegalArgument("[" + name + "] cannot be the name of both an index and an alias");
    }

    private static boolean isIndexAndAlias(String name, Catalog catalog) {
        return catalog.indices().containsKey(name) && !catalog.byAlias(name).isEmpty();
    }

    private static void scriptIdsAreUnique(CatalogChange change) {
        for (Attachment each : change.after().extensions().attachments()) {
            String id = each.name();
            if (each.kind().equals(StoredScripts.TEMPLATE_KIND)
                    && change.after().scripts().source(id) != null
                    && !StoredScripts.isShared(id, change.before()))
                throw SluiceException.illegalArgument(
                        "[" + id + "] cannot be the id of both a script and a search template");
        }
    }

    private static void aliasesHaveOneWriteIndex(CatalogChange change) {
        for (IndexMetadata index : change.indices()) {
            change.newAliasesOf(index).forEach(entry -> {
                String alias = entry.getKey();
                if (!claimsWrites(index, alias)) return;
                List<String> claimants = claimantsOf(alias, change.after());
                if (claimants.size()
                        > Math.max(1, claimantsOf(alias, change.before()).size()))
                    throw SluiceException.illegalArgument("alias [" + alias + "] has more than one write index ["
                            + String.join(",", claimants.subList(0, 2)) + "]");
            });
        }
    }

    public static List<String> claimantsOf(String alias, Catalog catalog) {
        return catalog.byAlias(alias).stream()
                .filter(index -> claimsWrites(index, alias))
                .map(IndexMetadata::name)
                .toList();
    }

    private void shardsFit(CatalogChange change) {
        long open = change.before().shardCount();
        long added = change.after().shardCount() - open;
        if (added <= 0) return;
        long limit = shardLimit.getAsLong();
        if (open + added > limit)
            throw new SluiceException(
                    400,
                    "validation_exception",
                    "this action would add [" + added + "] shards, but this cluster currently has [" + open + "]/["
                            + limit + "] maximum shards open");
    }

    private static void aliasesFit(CatalogChange change) {
        if (change.after().aliasCount() > Math.max(MAX_ALIASES, change.before().aliasCount())) throw tooManyAliases();
    }

    /** A rebuild's target counts from its start, so that nothing can take its room before the switch. */
    private static void schedulesFit(CatalogChange change) {
        if (change.indices().stream().allMatch(index -> snapshotsKeptBy(index) == 0)) return;
        long kept = snapshotsKeptBy(change.after());
        if (kept > RetentionHolds.MAX_SNAPSHOTS && kept > snapshotsKeptBy(change.before()))
            throw SluiceException.illegalArgument("the schedules of all indices together would keep " + kept
                    + " snapshots, which is more than the " + RetentionHolds.MAX_SNAPSHOTS
                    + " snapshots that a bucket holds."
                    + " Raise an [index.snapshot.interval], or lower an [index.snapshot.retention].");
    }

    private static long snapshotsKeptBy(Catalog catalog) {
        return catalog.indices().values().stream()
                .mapToLong(CatalogRules::snapshotsKeptBy)
                .sum();
    }

    private static long snapshotsKeptBy(IndexMetadata index) {
        if (index.definition().damage() != null || !index.settings().has("snapshot")) return 0;
        SnapshotTimetable timetable = SnapshotTimetable.of(index.settings());
        return timetable.intervalMillis() == 0 ? 0 : timetable.kept() + 1;
    }
}
