package io.sluice.search.gather;

import io.sluice.error.SluiceException;
import io.sluice.source.Wildcards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which shards and copies a search wants.
 *
 * @param shards none for all
 * @param nodes the name patterns of {@code _only_nodes} and {@code _prefer_nodes}
 * @param text as the client gave it, less {@code _shards}
 */
public record Preference(Set<Integer> shards, Kind kind, List<String> nodes, String text) {
    public static final Preference DEFAULT = new Preference(Set.of(), Kind.REPLICA_FIRST, List.of(), "");

    /** The tier of a copy that must not be used. */
    static final int EXCLUDED = -1;

    private static final String SHARDS = "_shards:";

    public enum Kind {
        REPLICA_FIRST,
        REPLICA,
        PRIMARY_FIRST,
        PRIMARY,
        LOCAL,
        /**
         * The gatherer's own zone, where in a wide search the primary counts as a replica. Among 12 nodes it cut the bytes that cross
         * zones by 60 to 85%, for the same CPU. It is not the default, since writers then search beside their writes, and it uses no
         * relays. Use it where that traffic is billed and writers have cores to spare (journal/choosing-by-zone.md).
         */
        ZONE,
        ONLY_LOCAL,
        PREFER_NODES,
        ONLY_NODES,
        STICKY
    }

    public static Preference parse(@Nullable String preference) {
        if (preference == null) return DEFAULT;
        if (!preference.startsWith(SHARDS)) return copies(Set.of(), preference);
        int bar = preference.indexOf('|');
        String numbers = preference.substring(SHARDS.length(), bar < 0 ? preference.length() : bar);
        Set<Integer> shards = new HashSet<>();
        try {
            for (String number : numbers.split(",", -1)) shards.add(Integer.parseUnsignedInt(number.strip()));
        } catch (NumberFormatException e) {
            throw SluiceException.illegalArgument(
                    "[preference] needs shard numbers after _shards:, but has [" + numbers + "]");
        }
        return copies(shards, bar < 0 ? "" : preference.substring(bar + 1));
    }

    private static Preference copies(Set<Integer> shards, String text) {
        int colon = text.indexOf(':');
        Kind kind = switch (colon < 0 ? text : text.substring(0, colon + 1)) {
            case "", "_replica_first" -> Kind.REPLICA_FIRST;
            case "_replica" -> Kind.REPLICA;
            case "_primary_first" -> Kind.PRIMARY_FIRST;
            case "_primary" -> Kind.PRIMARY;
            case "_local" -> Kind.LOCAL;
            case "_zone" -> Kind.ZONE;
            case "_only_local" -> Kind.ONLY_LOCAL;
            case "_prefer_nodes:" -> Kind.PREFER_NODES;
            case "_only_nodes:" -> Kind.ONLY_NODES;
            default -> Kind.STICKY;
        };
        if (kind == Kind.STICKY && text.startsWith("_"))
            throw SluiceException.illegalArgument("no Preference for [" + text + "]");
        return new Preference(
                shards,
                kind,
                colon < 0 ? List.of() : List.of(text.substring(colon + 1).split(",", -1)),
                text);
    }

    public boolean wants(int shard) {
        return shards.isEmpty() || shards.contains(shard);
    }

    /** Whether it names the only nodes that may answer. */
    boolean exact() {
        return kind == Kind.ONLY_NODES || kind == Kind.ONLY_LOCAL;
    }

    /** Whether it spreads its searches over the replicas. */
    public boolean usesReplicas() {
        return letsPrimaryStandIn() || kind == Kind.REPLICA || kind == Kind.STICKY;
    }

    /** A lower tier is tried first. */
    int tier(String node, boolean primary, boolean local) {
        int replicasFirst = primary ? 2 : 1;
        return switch (kind) {
            case REPLICA_FIRST, ZONE, STICKY -> replicasFirst;
            case REPLICA -> primary ? EXCLUDED : 0;
            case PRIMARY_FIRST -> primary ? 0 : 1;
            case PRIMARY -> primary ? 0 : EXCLUDED;
            case LOCAL -> local ? 0 : replicasFirst;
            case ONLY_LOCAL -> local ? 0 : EXCLUDED;
            case PREFER_NODES -> names(node, local) ? 0 : replicasFirst;
            case ONLY_NODES -> names(node, local) ? replicasFirst : EXCLUDED;
        };
    }

    /**
     * The worst tier that may relieve a slow copy of this tier. Replicas may relieve a node that was preferred for being near, and
     * none a copy that was chosen for being the same each time.
     */
    int worstTierInHaste(int tier) {
        return switch (kind) {
            case LOCAL -> Math.max(1, tier);
            case STICKY -> EXCLUDED;
            default -> tier;
        };
    }

    /** Whether the primary's copy may take what the replicas decline, or the place of one that is missing. */
    boolean letsPrimaryStandIn() {
        return kind == Kind.REPLICA_FIRST || kind == Kind.LOCAL || kind == Kind.ZONE;
    }

    private boolean names(String node, boolean local) {
        return Wildcards.matchesAny(nodes, node) || (local && nodes.contains("_local"));
    }
}
