package io.sluice.node;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class WarmUpIT {
    /** Each of three searches, at least once. */
    private static final String REPLAYED = ".* with ([3-9]|\\d\\d) past searches";

    /** The limit is far enough that only the replay's own end makes a node warm. */
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2").adjusting(WarmUpIT::patient);

    private static ClusterProcess patient(ClusterProcess member) {
        List<String> arguments = member.arguments().stream()
                .map(argument -> argument.startsWith("--slow-start=") ? "--slow-start=30s" : argument)
                .toList();
        return new ClusterProcess(
                member.name(),
                member.role(),
                member.pid(),
                member.url(),
                member.dataDir(),
                member.log(),
                arguments,
                member.environment());
    }

    @Test
    void aNodeReplaysItsPeersSearchesOnAnEmptyDiskAndItsOwnAfterARestart() {
        cluster.createIndex("shop", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":1}}");
        cluster.call("PUT", "/shop/_doc/1?refresh=wait_for", "{\"title\":\"red shoe\"}")
                .ok();
        String primary = cluster.primaryOf("shop", 0);
        String replica = cluster.nodesHolding("shop", 0, false).getFirst();
        for (String word : List.of("red", "shoe", "hat", "red")) search(primary, word);

        cluster.terminate(replica);
        cluster.wipe(replica);
        cluster.start(replica);
        eventually(() -> assertThat(replays(replica)).isEqualTo(1));

        cluster.terminate(primary);
        cluster.terminate(replica);
        cluster.wipe(primary);
        cluster.start(replica, primary);
        eventually(() -> assertThat(replays(replica)).isEqualTo(2));
        assertThat(search(replica, "shoe")).isEqualTo(1);
    }

    @Test
    void aNodeStopsThoughItsSearchesCannotBeSaved() throws Exception {
        ClusterProcess node = cluster.launcher().member(cluster.nodeNames().getFirst());
        // A write to a pipe that nobody reads hangs, as one to a stuck disk does.
        assertThat(new ProcessBuilder("mkfifo", node.dataDir() + "/searches.new")
                        .start()
                        .waitFor())
                .isZero();
        cluster.createIndex("shop", "{}");
        cluster.awaitGreen();
        for (String word : List.of("red", "shoe", "hat")) eventually(() -> search(node.name(), word));

        cluster.terminate(node.name());

        assertThat(node.logTail(1_000)).contains("handing over", "stopped");
    }

    private int search(String node, String word) {
        String body = "{\"query\":{\"match\":{\"title\":\"" + word + "\"}}}";
        return cluster.callOn(node, "POST", "/shop/_search?preference=_only_local", body)
                .ok()
                .at("/hits/total/value")
                .asInt();
    }

    private long replays(String node) {
        return cluster.launcher()
                .member(node)
                .logTail(1_000)
                .lines()
                .filter(line -> line.matches(REPLAYED))
                .count();
    }
}
