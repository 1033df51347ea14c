package io.sluice.write.primary;

import io.sluice.catalog.Catalog;
import io.sluice.write.LastCopies;
import io.sluice.write.Lineage;
import java.util.Comparator;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** The latest switch that took each index's aliases. Only the targets note that, so a node gathers it once for each catalog. Thread-safe. */
final class LastSwitches {
    private record Switches(long catalogVersion, Map<String, LastCopies> bySource) {}

    private volatile Switches known = new Switches(-1, Map.of());

    /** Or {@link LastCopies#NONE}. */
    LastCopies from(String indexUuid, Catalog catalog) {
        Switches switches = known;
        if (switches.catalogVersion() != catalog.version()) {
            switches = switchesIn(catalog);
            known = switches;
        }
        return switches.bySource().getOrDefault(indexUuid, LastCopies.NONE);
    }

    private static Switches switchesIn(Catalog catalog) {
        return new Switches(
                catalog.version(),
                catalog.indices().values().stream()
                        .filter(index -> !Lineage.forebears(index, catalog).isEmpty())
                        .collect(Collectors.toMap(
                                target -> Lineage.of(target).sourceUuid(),
                                LastCopies::of,
                                BinaryOperator.maxBy(Comparator.comparingLong(LastCopies::catalogVersion)))));
    }
}
