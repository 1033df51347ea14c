package io.sluice.tool;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.client.NodeOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sluice status}. */
@Command(
        name = "status",
        description =
                "Shows the nodes, the indices and each copy that needs attention. Exits with 3 unless all copies and nodes are green.")
public final class StatusCommand implements Callable<Integer> {
    private static final int NOT_GREEN = 3;
    private static final long HEALTHY_LAG_MILLIS = 3_000;
    private static final int COPIES_SHOWN = 20;

    /** The controller hands out shares this large when the store has no cap. */
    private static final double UNCAPPED_SHARE = 1e6;

    @Mixin
    private NodeOptions servers;

    @Option(names = "--all", description = "List every copy.")
    private boolean all;

    @Override
    public Integer call() throws IOException, InterruptedException {
        JsonNode cluster;
        try (Connection connection = Connection.open(servers)) {
            cluster = connection.call("GET", "/_cluster/status");
        }
        cluster.path("causes").forEach(cause -> System.out.println(Text.printable(cause.asText())));
        String status = cluster.path("status").asText();
        String controller = cluster.path("controller").asText();
        System.out.printf(
                "The cluster is %s. %s%n%n",
                status, controller.isEmpty() ? "It has no controller." : "Its controller is " + controller + ".");
        System.out.println(Text.table(
                List.of("node", "state", "zone", "primaries", "copies", "store requests/s", "disk free"),
                cluster.path("nodes").valueStream().map(StatusCommand::nodeRow)));
        for (JsonNode node : cluster.path("nodes")) {
            for (JsonNode problem : node.path("problems"))
                System.out.println(Text.printable(node.path("name").asText() + ": " + problem.asText()));
        }
        System.out.println("\n"
                + Text.table(
                        List.of(
                                "index",
                                "health",
                                "shards",
                                "copies serving",
                                "size",
                                "worst lag",
                                "merges",
                                "aliases"),
                        cluster.path("indices").valueStream().map(StatusCommand::indexRow)));
        for (JsonNode index : cluster.path("indices")) {
            JsonNode region = index.path("region");
            if (!region.isMissingNode())
                System.out.println(Text.printable("%s is %s. Its leader is %s, in another region%s."
                        .formatted(
                                index.path("name").asText(),
                                region.path("role").asText(),
                                region.path("leader_index").asText(),
                                region.has("lag_millis") ? ", at most " + Text.seconds(lag(region)) + " ahead" : "")));
        }
        printCopies(cluster);
        // Rolling restarts wait for this, and a paused or fenced index must not hold them up.
        return cluster.path("status_of_copies").asText(status).equals("green") ? 0 : NOT_GREEN;
    }

    private static List<Object> nodeRow(JsonNode node) {
        String name = node.path("name").asText();
        String zone = node.path("zone").asText();
        if (!node.path("answers").asBoolean()) return List.of(name, "no answer", zone, "-", "-", "-", "-");
        String state = node.path("draining").asBoolean() ? "draining" : "up";
        if (!node.path("problems").isEmpty()) state = "has a problem";
        if (node.path("store_failing_millis").asLong() > HEALTHY_LAG_MILLIS) state = "cannot reach the store";
        double share = node.path("request_share").asDouble();
        return List.of(
                name,
                state,
                zone,
                node.path("primaries"),
                node.path("copies"),
                Math.round(node.path("requests_per_second").asDouble())
                        + (share >= UNCAPPED_SHARE ? "" : " of " + Math.round(share)),
                Text.size(node.path("free_disk_bytes").asLong()));
    }

    private static List<Object> indexRow(JsonNode index) {
        JsonNode shards = index.path("shards");
        List<JsonNode> copies = shards.valueStream()
                .flatMap(shard -> shard.path("copies").valueStream())
                .toList();
        return List.of(
                index.path("name").asText(),
                index.path("status").asText(),
                shards.size(),
                copies.stream().filter(StatusCommand::serves).count() + " of " + copies.size(),
                Text.size(shards.valueStream()
                        .mapToLong(shard -> shard.at("/copies/0/bytes").asLong())
                        .sum()),
                Text.seconds(copies.stream()
                        .filter(copy -> copy.has("proof_age_millis"))
                        .mapToLong(StatusCommand::lag)
                        .max()
                        .orElse(0)),
                shards.valueStream()
                        .mapToLong(shard -> shard.path("merges_in_flight").asLong())
                        .sum(),
                index.path("aliases").valueStream().map(JsonNode::asText).collect(Collectors.joining(",")));
    }

    private void printCopies(JsonNode cluster) {
        List<List<Object>> rows = new ArrayList<>();
        for (JsonNode index : cluster.path("indices")) {
            for (JsonNode shard : index.path("shards")) {
                for (JsonNode copy : shard.path("copies")) {
                    if (all || !serves(copy) || lag(copy) > HEALTHY_LAG_MILLIS)
                        rows.add(copyRow(index.path("name").asText() + "[" + shard.path("shard") + "]", copy));
                }
            }
        }
        if (rows.isEmpty()) return;
        int shown = all ? rows.size() : Math.min(rows.size(), COPIES_SHOWN);
        System.out.println("\n"
                + Text.table(
                        List.of("shard", "role", "node", "state", "checkpoint", "lag", "to fetch", "reason"),
                        rows.stream().limit(shown)));
        if (shown < rows.size()) System.out.println("and " + (rows.size() - shown) + " more; see --all");
    }

    private static List<Object> copyRow(String shard, JsonNode copy) {
        boolean known = copy.has("term");
        return List.of(
                shard,
                copy.path("primary").asBoolean() ? "primary" : "replica",
                copy.path("node").asText("-"),
                copy.path("state").asText(),
                known ? copy.path("term") + "/" + copy.path("checkpoint") : "-",
                known ? Text.seconds(lag(copy)) : "-",
                known ? Text.size(copy.path("bytes_behind").asLong()) : "-",
                copy.path("reason").asText(""));
    }

    private static boolean serves(JsonNode copy) {
        return copy.path("state").asText().equals("serving");
    }

    private static long lag(JsonNode copy) {
        return copy.path("lag_millis").asLong();
    }
}
