package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A second cluster, with the same node name, starts on the bucket of one that is wholly paused. */
final class SecondClusterIT {
    @RegisterExtension
    final TestCluster first = new TestCluster("--nodes=1");

    private ExtensionContext context;

    @RegisterExtension
    final BeforeEachCallback keepContext = given -> context = given;

    private TestCluster.Response searchUnlessEnded() {
        try {
            return first.callOn("node-1", "GET", "/items/_search?timeout=200ms", "");
        } catch (UncheckedIOException e) {
            return new TestCluster.Response(503, "");
        }
    }

    @Test
    void theOneThatWakesLacksNoRefreshedWriteAndEnds() throws Exception {
        first.createIndex("items", "{\"settings\":{\"number_of_replicas\":0}}");
        first.call("PUT", "/items/_doc/0?refresh=true", "{}").ok();
        first.pause("node-1");
        TestCluster second = new TestCluster("--nodes=1", "--store-url=" + first.url("store"));
        try {
            second.beforeEach(context);
            second.call("PUT", "/items/_doc/1?refresh=true", "{}").ok();
            first.resume("node-1");
            for (int id = 2; id < 20; id++) {
                second.call("PUT", "/items/_doc/" + id + "?refresh=true", "{}").ok();
                assertThat(second.get("/items/_count").ok().path("count").asInt())
                        .isEqualTo(id + 1);
                TestCluster.Response woken = searchUnlessEnded();
                if (woken.status() != 503)
                    assertThat(woken.ok().at("/hits/total/value").asInt()).isEqualTo(id + 1);
            }
            eventually(() ->
                    assertThat(first.launcher().member("node-1").process()).isEmpty());
            assertThat(first.launcher().member("node-1").logTail(20)).contains("is already named [node-1]");
            assertThat(second.get("/_ready").status()).isEqualTo(200);
        } finally {
            second.afterEach(context);
        }
    }
}
