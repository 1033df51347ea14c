package io.sluice.check.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.load.Http;
import io.sluice.check.load.Load;
import java.util.List;
import java.util.stream.Stream;

/** Where the cluster says that its copies are as a fault begins, and which node is its controller. Faults aim by it. */
final class Placement {
    record Copy(String index, int shard, boolean primary, String node) {
        boolean sharesShardWith(Copy other) {
            return index.equals(other.index) && shard == other.shard;
        }
    }

    private final Rig rig;
    private final List<String> nodes;
    private final List<Copy> copies;

    Placement(Rig rig, List<String> nodes) {
        this.rig = rig;
        this.nodes = nodes;
        copies = table("shards")
                .filter(row -> row.hasNonNull("node"))
                .map(row -> new Copy(
                        row.path("index").asText(),
                        row.path("shard").asInt(),
                        row.path("prirep").asText().equals("p"),
                        row.path("node").asText()))
                .toList();
    }

    List<Copy> copies() {
        return copies;
    }

    List<String> primaryHolders() {
        return holders(true);
    }

    List<String> replicaHolders() {
        return holders(false);
    }

    /** The node of each primary, or of each replica, of the busy index. Every node if none is known. */
    private List<String> holders(boolean ofPrimary) {
        List<String> holders = copies.stream()
                .filter(copy -> copy.primary() == ofPrimary && copy.index().equals(Load.BUSY_INDEX))
                .map(Copy::node)
                .toList();
        return holders.isEmpty() ? nodes : holders;
    }

    /** The node of each replica whose primary is on this one. */
    List<String> heirsOf(String node) {
        List<Copy> lost = copies.stream()
                .filter(copy -> copy.primary() && copy.node().equals(node))
                .toList();
        return copies.stream()
                .filter(copy -> !copy.primary() && lost.stream().anyMatch(copy::sharesShardWith))
                .map(Copy::node)
                .toList();
    }

    /** The first node if none is known. */
    String controller() {
        return table("nodes")
                .filter(row -> row.path("cluster_manager").asText().equals("*"))
                .map(row -> row.path("name").asText())
                .findFirst()
                .orElse(nodes.getFirst());
    }

    /** The rows of a {@code _cat} table, from the first node that answers. */
    private Stream<JsonNode> table(String name) {
        return nodes.stream()
                .map(node -> rig.admin(node).get("/_cat/" + name + "?format=json"))
                .filter(Http.Answer::ok)
                .limit(1)
                .flatMap(answer -> answer.body().valueStream());
    }
}
