package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.write.rebuild.RebuildIndices;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The settings that a rebuild's target has from its source: at the start, and with each later change, in the same change of the catalog.
 * The switch would be too late for those that bear on the copies, such as {@code gc_deletes} and the mapping's limits.
 */
public final class PassedSettings {

    private PassedSettings() {}

    /** The target, which keeps what was asked for even where that is just what the source has. */
    public static IndexMetadata keeping(IndexSettings asked, IndexMetadata target) {
        List<String> units = asked.values().keySet().stream()
                .map(PassedSettings::unitOf)
                .distinct()
                .toList();
        return target.with(target.origin().withAskedSettings(units));
    }

    /** The source's settings, but for the units that are asked for. */
    public static IndexSettings atTheStart(IndexMetadata source, IndexSettings asked) {
        Set<String> units =
                asked.values().keySet().stream().map(PassedSettings::unitOf).collect(Collectors.toSet());
        return replacing(IndexSettings.of(source), units::contains, asked);
    }

    /** Gives each target the units that have changed in its source, in which the two had agreed, and which were not asked for. It throws a 400 if one cannot take them. */
    public static Catalog afterChange(Catalog before, Catalog after) {
        Catalog next = after;
        for (Rebuild rebuild : after.rebuilds()) {
            RebuildIndices now = RebuildIndices.of(after, rebuild.job());
            IndexMetadata was = before.byUuid(rebuild.source());
            if (now != null
                    && was != null
                    && was.mappingVersion() != now.source().mappingVersion())
                next = next.with(passOn(was, now.source(), now.target()));
        }
        return next;
    }

    private static IndexMetadata passOn(IndexMetadata earlierSource, IndexMetadata source, IndexMetadata target) {
        IndexSettings before = IndexSettings.of(earlierSource);
        IndexSettings own = IndexSettings.of(target);
        Predicate<String> changed =
                unitsAlikeIn(before, IndexSettings.of(source)).negate();
        Predicate<String> agreed = unitsAlikeIn(withDefaults(before), withDefaults(own));
        List<String> asked = target.origin().askedSettings();
        IndexSettings passed =
                replacing(own, changed.and(agreed).and(unit -> !asked.contains(unit)), IndexSettings.of(source));
        try {
            return passed.inPlaceOfThoseOf(target);
        } catch (SluiceException e) {
            throw Rebuild.cannotTake(source, target, e);
        }
    }

    private static IndexSettings replacing(IndexSettings base, Predicate<String> units, IndexSettings replacements) {
        SortedMap<String, JsonNode> values = new TreeMap<>(base.values());
        values.keySet().removeIf(name -> units.test(unitOf(name)));
        replacements.values().forEach((name, value) -> {
            if (units.test(unitOf(name))) values.put(name, value);
        });
        return new IndexSettings(values);
    }

    private static IndexSettings withDefaults(IndexSettings settings) {
        SortedMap<String, JsonNode> values = new TreeMap<>(settings.defaults().values());
        values.putAll(settings.values());
        return new IndexSettings(values);
    }

    private static Predicate<String> unitsAlikeIn(IndexSettings one, IndexSettings other) {
        Set<String> unlike = Stream.concat(one.values().keySet().stream(), other.values().keySet().stream())
                .filter(name ->
                        !Objects.equals(one.values().get(name), other.values().get(name)))
                .map(PassedSettings::unitOf)
                .collect(Collectors.toSet());
        return unit -> !unlike.contains(unit);
    }

    /** Settings of one unit make sense only together. */
    private static String unitOf(String setting) {
        if (setting.equals(Setting.ROUTING_SHARDS)) return Setting.SHARDS;
        List<String> parts = List.of(setting.split("\\.", -1));
        int length = switch (parts.getFirst()) {
            case "analysis" -> 3;
            case "similarity" -> 2;
            case "sort" -> 1;
            default -> parts.size();
        };
        return String.join(".", parts.subList(0, Math.min(length, parts.size())));
    }
}
