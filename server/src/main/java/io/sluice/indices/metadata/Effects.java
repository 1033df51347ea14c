package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Refusals;
import io.sluice.access.Rights;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.SnapshotTimetable;
import io.sluice.json.Json;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds a change of the catalog to its author's rights. It goes by what differs between two catalogs, so it does not matter how a
 * request was worded, nor what its names meant when it arrived.
 */
public final class Effects {
    private final Rights rights;
    private final Catalog before;
    private final Catalog after;

    /** An alias may be on thousands of indices. */
    private final Set<String> allowedAliases = new HashSet<>();

    private Effects(Rights rights, Catalog before, Catalog after) {
        this.rights = rights;
        this.before = before;
        this.after = after;
    }

    /** Throws a 403 unless the rights cover each index, alias and schedule of snapshots that differs. */
    public static void requireAllowed(Rights rights, Catalog before, Catalog after) {
        if (rights.equals(Rights.ALL)) return;
        Effects effects = new Effects(rights, before, after);
        for (IndexMetadata was : before.indicesNotIn(after)) {
            // Its aliases go with it, whoever made them.
            if (after.byUuid(was.uuid()) == null) effects.requireIndex(was);
        }
        for (IndexMetadata now : after.indicesNotIn(before)) {
            IndexMetadata was = before.byUuid(now.uuid());
            if (was == null) effects.requireCreation(now);
            else effects.requireChange(was, now);
        }
    }

    /** For an index that templates shape, which no catalog tells from a clone. To turn their schedule off is to change it. */
    static void requireScheduleOfTemplates(Rights rights, Catalog catalog, IndexMetadata index) {
        if (rights.schedules()) return;
        Blueprint template = TemplateRules.apply(catalog.templates(), index.name(), Blueprint.EMPTY);
        SnapshotTimetable given = timetableOf(template);
        if (given.intervalMillis() > 0 && !timetableOf(index).equals(given))
            new Effects(rights, catalog, catalog).requireSchedules();
    }

    /** Those that only one of the two has, or that have other options in each. */
    public static NavigableSet<String> differingAliases(ObjectNode one, ObjectNode other) {
        NavigableSet<String> names = new TreeSet<>();
        one.fieldNames().forEachRemaining(names::add);
        other.fieldNames().forEachRemaining(names::add);
        names.removeIf(name -> Objects.equals(one.get(name), other.get(name)));
        return names;
    }

    private void requireIndex(IndexMetadata index) {
        rights.indices().requireBehind("the request", index.name());
    }

    private void requireChange(IndexMetadata was, IndexMetadata now) {
        // The cluster passes a change of a rebuild's source on to its target, which may be an admin's.
        IndexMetadata source = sourceOf(was, before);
        if (source == null || !rights.indices().covers(source.name())) requireIndex(was);
        differingAliases(was.aliases(), now.aliases()).forEach(this::requireAlias);
        if (isWhole(was) && isWhole(now) && !scheduleOf(was).equals(scheduleOf(now))) requireSchedules();
    }

    /** Templates are an admin's, so what they give a new index needs no right. Nor does a rebuild's target for its source's schedule. */
    private void requireCreation(IndexMetadata index) {
        rights.indices().require(index.name());
        IndexMetadata source = sourceOf(index, after);
        if (source != null && !scheduleOf(source).equals(scheduleOf(index))) requireSchedules();
        boolean beginsSchedule = source == null && timetableOf(index).intervalMillis() > 0;
        if (!beginsSchedule && index.aliases().isEmpty()) return;

        Blueprint template = TemplateRules.apply(before.templates(), index.name(), Blueprint.EMPTY);
        ObjectNode given = AliasChanges.canonical(template.aliases());
        index.aliases().forEachEntry((alias, options) -> {
            if (!options.equals(given.get(alias))) requireAlias(alias);
        });
        if (beginsSchedule && !timetableOf(index).equals(timetableOf(template))) requireSchedules();
    }

    private void requireAlias(String alias) {
        if (!allowedAliases.add(alias)) return;
        rights.aliases().require(alias);
        for (IndexMetadata index : before.byAlias(alias)) rights.aliases().requireBehind(alias, index.name());
        for (IndexMetadata index : after.byAlias(alias)) rights.aliases().requireBehind(alias, index.name());
    }

    private void requireSchedules() {
        if (!rights.schedules())
            throw Refusals.forbidden("only an admin may change [index." + SnapshotTimetable.INTERVAL + "] or [index."
                    + SnapshotTimetable.RETENTION + "], which take and delete snapshots");
    }

    private static @Nullable IndexMetadata sourceOf(IndexMetadata target, Catalog catalog) {
        Rebuild rebuild = catalog.rebuildInto(target.uuid());
        return rebuild == null ? null : catalog.byUuid(rebuild.source());
    }

    private static boolean isWhole(IndexMetadata index) {
        return index.definition().damage() == null;
    }

    /** As it is written, since even naming the default retention applies it to the snapshots of a schedule that has ended. */
    private static JsonNode scheduleOf(IndexMetadata index) {
        return index.settings().path("snapshot");
    }

    private static SnapshotTimetable timetableOf(IndexMetadata index) {
        return SnapshotTimetable.of(index.settings());
    }

    private static SnapshotTimetable timetableOf(Blueprint template) {
        return template.settings().toJson(false).get("index") instanceof ObjectNode settings
                ? SnapshotTimetable.of(settings)
                : SnapshotTimetable.of(Json.object());
    }
}
