package io.sluice.rest.document;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a {@code _delete_by_query} takes to have been published when it began. */
final class DeletionStartIT {
    private static final String ALL = "{\"query\": {\"match_all\": {}}}";

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2");

    @Test
    void itDeletesWhatAReplicaShowedBeforeThePrimaryKnewThatItWasPublished() {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 1}}");
        String primary = cluster.primaryOf("items", 0);
        String replica = cluster.nodesHolding("items", 0, false).getFirst();
        cluster.storeFaults("""
                {"rules": [
                  {"clients": ["%1$s"], "keyPattern": "/head$", "methods": ["PUT"], "lostReplyRate": 1},
                  {"clients": ["%1$s"], "keyPattern": "/head$", "methods": ["GET"], "latencyMs": 5000}]}
                """.formatted(primary));
        cluster.callOn(primary, "PUT", "/items/_doc/shown", "{}").ok();
        eventually(() -> assertThat(cluster.callOn(replica, "POST", "/items/_count?preference=_only_local", ALL)
                        .ok()
                        .path("count")
                        .asInt())
                .isOne());
        cluster.storeFaults("{}");

        assertThat(cluster.callOn(replica, "POST", "/items/_delete_by_query", ALL)
                        .ok()
                        .path("deleted")
                        .asInt())
                .isOne();
    }
}
