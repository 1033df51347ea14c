package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class SearchOnlyIT {
    private static final String SEARCHER = "node-3";

    @RegisterExtension
    final TestCluster cluster = new TestCluster().adjusting(SearchOnlyIT::withRole);

    private static ClusterProcess withRole(ClusterProcess member) {
        if (!member.name().equals(SEARCHER)) return member;
        return new ClusterProcess(
                member.name(),
                member.role(),
                member.pid(),
                member.url(),
                member.dataDir(),
                member.log(),
                Stream.concat(member.arguments().stream(), Stream.of("--search-only"))
                        .toList(),
                member.environment());
    }

    @Test
    void itHoldsOneMoreReplicaNeverLeadsAndIsNotMissed() {
        cluster.createIndex("items", "{\"settings\": {\"number_of_shards\": 2, \"number_of_replicas\": 1}}");
        cluster.callOn(SEARCHER, "PUT", "/items/_doc/1?refresh=true", "{}").ok();
        eventually(() -> assertThat(countOnSearcher()).isOne());
        assertThat(cluster.nodesHolding("items", 0, false)).hasSize(2).contains(SEARCHER);
        assertThat(cluster.get("/_cat/nodes?h=name,node.role").body()).contains(SEARCHER + " ms");
        eventually(() -> assertThat(
                        cluster.get("/_cat/nodes?h=cluster_manager,name").body().lines())
                .contains("* "
                        + cluster.get("/_cat/cluster_manager?h=node").body().strip()));

        String writer = cluster.primaryOf("items", 0);
        cluster.kill(writer);
        eventually(() -> cluster.callOn(SEARCHER, "PUT", "/items/_doc/2", "{}").ok());
        eventually(() -> assertThat(countOnSearcher()).isEqualTo(2));
        cluster.start(writer);
        assertThat(cluster.primaryOf("items", 0)).isNotEqualTo(SEARCHER);

        cluster.terminate(SEARCHER);
        cluster.get("/_cluster/health?wait_for_status=green&wait_for_no_relocating_shards&timeout=20s")
                .ok();
    }

    private int countOnSearcher() {
        return cluster.callOn(SEARCHER, "GET", "/items/_count?preference=_only_local", "")
                .ok()
                .path("count")
                .asInt();
    }
}
