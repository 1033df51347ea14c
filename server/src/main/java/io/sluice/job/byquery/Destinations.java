package io.sluice.job.byquery;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.write.Lineage;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The indices that a reindex writes to. An alias may come to lead to another only by switches, which bring the earlier copies along. Not thread-safe. */
final class Destinations {
    /** By the name that leads there. */
    final SortedMap<String, String> uuids = new TreeMap<>();

    /** Targets that had stopped following while the job still wrote to their source, as after a switch that was undone. */
    final SortedSet<String> outdated = new TreeSet<>();

    /** Of the catalog by which those were last noted. */
    long catalogVersion;

    /** Goes over to the targets that its aliases have been switched to, and says whether there were any. */
    boolean follow(Catalog catalog) {
        boolean due = areSwitchedIn(catalog);
        catalogVersion = catalog.version();
        uuids.replaceAll((name, uuid) -> leftBy(name, catalog).isEmpty()
                ? uuid
                : Objects.requireNonNull(catalog.writeIndexOf(name)).uuid());
        uuids.forEach((name, uuid) -> {
            if (catalog.byAlias(name).isEmpty()) return;
            for (IndexMetadata index : catalog.indices().values()) {
                if (Lineage.forebears(index, catalog).contains(uuid)) outdated.add(index.uuid());
            }
        });
        return due;
    }

    boolean areSwitchedIn(Catalog catalog) {
        return neededIn(catalog).findAny().isPresent();
    }

    /** The uuids of the indices without which it could not follow the switches that the catalog shows. */
    Stream<String> neededIn(Catalog catalog) {
        return uuids.keySet().stream().flatMap(name -> leftBy(name, catalog).stream());
    }

    private List<String> leftBy(String alias, Catalog catalog) {
        IndexMetadata now = catalog.writeIndexOf(alias);
        if (now == null || outdated.contains(now.uuid())) return List.of();
        List<String> left = Lineage.forebearsBackTo(Objects.requireNonNull(uuids.get(alias)), now, catalog);
        return Collections.disjoint(left, outdated) ? left : List.of();
    }
}
