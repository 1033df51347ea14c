package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each job joins the filters of all the aliases that its wildcard matches, and together those come to many times the heap. */
final class JobCrowdIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=1", "--heap=512m", "--processors=4");

    @Test
    void jobsThroughManyAliasesAreDoneOrRefused() {
        CLUSTER.createIndex(
                "shop",
                IntStream.range(0, 1_000)
                        .mapToObj(n -> "\"as%d\":{\"filter\":{\"terms\":{\"_id\":[\"%d\"%s]}}}"
                                .formatted(n, n, ",\"%0500d\"".formatted(n).repeat(8)))
                        .collect(Collectors.joining(
                                ",",
                                "{\"settings\":{\"number_of_shards\":4,\"number_of_replicas\":0},\"aliases\":{",
                                "}}")));
        for (String id : List.of("7", "hidden"))
            CLUSTER.call("PUT", "/shop/_doc/" + id + "?refresh=true", "{}").ok();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var answers = Stream.generate(() -> CompletableFuture.supplyAsync(JobCrowdIT::job, threads))
                    .limit(300)
                    .toList();
            assertThat(answers)
                    .map(CompletableFuture::join)
                    .filteredOn(answer -> answer.status() != 429 && answer.status() != 503)
                    .allSatisfy(JobCrowdIT::assertDone);
        }
        eventually(() -> assertDone(job()));
    }

    private static TestCluster.Response job() {
        return CLUSTER.call("POST", "/as*/_update_by_query", "{\"script\":\"ctx.op = 'noop'\"}");
    }

    private static void assertDone(TestCluster.Response answer) {
        assertThat(answer.ok().path("noops").asInt()).isOne();
    }
}
