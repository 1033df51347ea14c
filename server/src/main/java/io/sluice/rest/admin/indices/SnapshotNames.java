package io.sluice.rest.admin.indices;

import io.sluice.catalog.SnapshotEntry;
import io.sluice.snapshot.Snapshots;
import io.sluice.source.Wildcards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the snapshots that a request names. As among indices, a name with a minus after a pattern takes its matches away. */
final class SnapshotNames {
    private SnapshotNames() {}

    static List<SnapshotEntry> matching(List<SnapshotEntry> all, List<String> names, boolean lenient) {
        Set<SnapshotEntry> chosen = new HashSet<>();
        boolean patternSeen = false;
        for (String part : names) {
            boolean excludes = patternSeen && part.startsWith("-");
            String name = excludes ? part.substring(1) : part;
            boolean pattern = name.equals("_all") || name.equals("_current") || Wildcards.isPattern(name);
            patternSeen |= pattern;
            List<SnapshotEntry> matches =
                    all.stream().filter(entry -> matches(name, entry)).toList();
            if (excludes) matches.forEach(chosen::remove);
            else if (matches.isEmpty() && !pattern && !lenient) throw Snapshots.missing(name);
            else chosen.addAll(matches);
        }
        return all.stream().filter(chosen::contains).toList();
    }

    private static boolean matches(String name, SnapshotEntry entry) {
        return switch (name) {
            case "_all" -> true;
            case "_current" -> entry.state() == SnapshotEntry.State.IN_PROGRESS;
            default -> Wildcards.matches(name, entry.name());
        };
    }
}
