package io.sluice.catalog;

import io.sluice.error.SluiceException;
import io.sluice.schema.JsonText;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An index that is being built from another. While the catalog lists it, the source's primaries keep their delete markers, and the target
 * takes no writes but its copies. Both are given by uuid.
 *
 * @param job the number of its task
 * @param aliases as JSON: those that the target gets at the switch, beside the source's
 * @param attempt counts the times that it has begun {@link Stage#HOLDING}
 * @param maxWaitMillis for how long the last of those may keep a write waiting
 */
public record Rebuild(
        long job,
        String source,
        String target,
        @JsonText String aliases,
        Stage stage,
        long attempt,
        long maxWaitMillis) {
    public static Rebuild begun(long job, String source, String target, String aliases) {
        return new Rebuild(job, source, target, aliases, Stage.BUILDING, 0, 0);
    }

    /** How far its switch has got. */
    public enum Stage {
        BUILDING,
        /** The source's writes wait. Any node may end that, and the switch then has to start again. */
        HOLDING,
        /** The target is an index like any other. The entry stays until the task has recorded that. */
        SWITCHED
    }

    public boolean isUnderWay() {
        return stage != Stage.SWITCHED;
    }

    boolean involves(String uuid) {
        return isUnderWay() && (source.equals(uuid) || target.equals(uuid));
    }

    public Rebuild at(Stage next) {
        return new Rebuild(job, source, target, aliases, next, attempt, maxWaitMillis);
    }

    public Rebuild holding(long millis) {
        return new Rebuild(job, source, target, aliases, Stage.HOLDING, attempt + 1, millis);
    }

    /** The catalog in which that job holds no writes. */
    public static Catalog released(Catalog catalog, long job) {
        Rebuild rebuild = catalog.rebuild(job);
        return rebuild != null && rebuild.stage == Stage.HOLDING ? catalog.with(rebuild.at(Stage.BUILDING)) : catalog;
    }

    /** Ends that job's rebuild, unless it has switched. The target goes too, or is closed if somebody has pointed an alias at it. */
    public static Catalog cancelled(Catalog catalog, long job) {
        Rebuild rebuild = catalog.rebuild(job);
        if (rebuild == null || !rebuild.isUnderWay()) return catalog;
        IndexMetadata target = Objects.requireNonNull(catalog.byUuid(rebuild.target));
        return target.aliases().isEmpty()
                ? catalog.without(target)
                : rebuild.closeTarget(catalog).without(rebuild);
    }

    /** For a target that stays though it will get no more copies. Searches would take a part for the whole. */
    public Catalog closeTarget(Catalog catalog) {
        IndexMetadata index = catalog.byUuid(target);
        return index == null ? catalog : catalog.with(index.asUnfinished());
    }

    /** Writes into the definition of each {@linkplain IndexMetadata#abandoned abandoned} target, once that is whole, that it is unfinished. */
    static Catalog withMendedTargetsClosed(Catalog catalog) {
        return catalog.withAll(catalog.indices().values().stream()
                .filter(index -> index.abandoned() && index.definition().damage() == null)
                .map(IndexMetadata::asUnfinished)
                .toList());
    }

    public static SluiceException takesNoWrites(IndexMetadata target) {
        return new SluiceException(
                403,
                "cluster_block_exception",
                "index [" + target.name()
                        + "] is being built from another, and takes no writes before the switch. Write to its source");
    }

    /** The uuid of the index from which this one is being built, here or in the region that both follow. Null if there is none. */
    public static @Nullable String sourceFilling(IndexMetadata index, Catalog catalog) {
        Rebuild rebuild = catalog.rebuildInto(index.uuid());
        if (rebuild != null) return rebuild.source;
        if (!isFilledElsewhere(index) || index.definition().damage() != null) return null;
        IndexMetadata source = Region.pairedWith(index.origin().sourceUuid(), catalog);
        return source == null ? null : source.uuid();
    }

    private static boolean isFilledElsewhere(IndexMetadata index) {
        return index.region() != null && index.region().filling();
    }

    /** Whether it is a target before its switch, here or in the region that it follows. */
    public static boolean isFilling(IndexMetadata index, Catalog catalog) {
        return catalog.rebuildInto(index.uuid()) != null || isFilledElsewhere(index);
    }

    /** Throws a 400 for a target before its switch, since a copy of it would pass for whole. */
    public static void requireFilled(IndexMetadata index, Catalog catalog) {
        if (isFilling(index, catalog))
            throw SluiceException.illegalArgument("index [" + index.name() + "] is still being filled by a rebuild");
    }

    /** For a change to a source that cannot be passed on. */
    public static SluiceException cannotTake(IndexMetadata source, IndexMetadata target, SluiceException cause) {
        return new SluiceException(
                cause.status(),
                cause.type(),
                "[" + source.name() + "] is being rebuilt into [" + target.name() + "], which cannot take this change: "
                        + cause.reason());
    }
}
