package io.sluice.job;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.JobEntry;
import io.sluice.source.Wildcards;
import java.util.List;

/**
 * What a deletion's names, patterns and exclusions mean for an index that a job has yet to create.
 *
 * @param expandOpen whether its patterns match open indices
 */
public record DeletedNames(List<String> parts, boolean expandOpen) {
    public boolean wouldReach(String index) {
        boolean reached = false;
        boolean wildcardSeen = false;
        for (String part : parts) {
            boolean excludes = wildcardSeen && part.startsWith("-");
            boolean wildcard = Wildcards.isPattern(part);
            wildcardSeen |= wildcard;
            if ((!wildcard || expandOpen) && Wildcards.matches(excludes ? part.substring(1) : part, index))
                reached = !excludes;
        }
        return reached;
    }

    /** What to {@linkplain JobEntry#withDenied deny} a job that may create any index. Patterns stay with their exclusions. */
    public List<String> asNotes() {
        return expandOpen && parts.stream().anyMatch(Wildcards::isPattern)
                ? List.of(String.join(",", parts))
                : parts.stream()
                        .filter(part -> !Wildcards.isPattern(part) && wouldReach(part))
                        .toList();
    }

    /** Whether the job's index of that name has been deleted, before or after the job came to create it. */
    public static boolean include(Catalog catalog, long job, String index) {
        JobEntry entry = catalog.job(job);
        if (entry.hasSettled(index)) return entry.hasLost(index, catalog);
        return entry.denied().stream()
                .filter(Wildcards::isPattern)
                .anyMatch(note -> new DeletedNames(List.of(note.split(",", -1)), true).wouldReach(index));
    }
}
