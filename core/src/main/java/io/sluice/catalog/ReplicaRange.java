package io.sluice.catalog;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An index's {@code auto_expand_replicas}: within these bounds, it has a copy on every node. */
public record ReplicaRange(int least, int most) {
    public static final String SETTING = "auto_expand_replicas";
    public static final int MAX_REPLICAS = 1_000;

    private static final Pattern FORM = Pattern.compile("(\\d{1,3})-(\\d{1,9}|all)");

    /** Null unless it is a range such as {@code 0-1} or {@code 1-all}. */
    public static @Nullable ReplicaRange parse(String text) {
        Matcher bounds = FORM.matcher(text);
        if (!bounds.matches()) return null;
        int least = Integer.parseInt(bounds.group(1));
        int most = bounds.group(2).equals("all")
                ? MAX_REPLICAS
                : Math.min(MAX_REPLICAS, Integer.parseInt(bounds.group(2)));
        return least <= most ? new ReplicaRange(least, most) : null;
    }

    /** The indices whose number of replicas does not suit so many nodes, each with the number that does. */
    public static List<IndexMetadata> refitted(Catalog catalog, int nodes) {
        return catalog.indices().values().stream()
                .filter(index -> replicasFor(index, nodes) != index.replicas())
                .map(index -> index.withReplicas(replicasFor(index, nodes)))
                .toList();
    }

    private static int replicasFor(IndexMetadata index, int nodes) {
        ReplicaRange range = index.definition().damage() != null
                ? null
                : parse(index.settings().path(SETTING).asText());
        return range == null ? index.replicas() : Math.clamp(nodes - 1, range.least, range.most);
    }
}
