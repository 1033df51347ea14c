package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sluice.binary.Encoder;
import io.sluice.sim.InstantStore;
import io.sluice.write.Operations;
import io.sluice.write.PublishedMatches;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs with more matches than a first page has, or with a large script. */
@Timeout(120)
final class LargeJobsTest {
    private static final int DOCUMENTS = 3_000;

    @TempDir
    Path folder;

    private final BlockingQueue<SteppedRunner.Step> steps = new LinkedBlockingQueue<>();
    private final List<ShardRequest> sent = new ArrayList<>();

    private RebuiltShop filledShop() throws IOException {
        return filledShop(DOCUMENTS);
    }

    private RebuiltShop filledShop(int documents) throws IOException {
        var shop = new RebuiltShop(folder, 2);
        shop.addOutsideIndex();
        for (int id = 0; id < documents; id++) shop.send("items-1", Operations.index("" + id, "{'n':0}"));
        shop.refresh();
        // A deletion takes only what is measurably older than its request.
        JobRun.sleep(JobRun.WAKE_MILLIS);
        return shop;
    }

    private void stepUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            SteppedRunner.Step step = steps.poll(JobRun.WAKE_MILLIS, TimeUnit.MILLISECONDS);
            if (step == null) continue;
            sent.addAll(step.requests());
            step.take().run();
        }
    }

    private long choicesFromTheStart() {
        return sent.stream()
                .flatMap(request ->
                        request instanceof ShardRequest.Find find ? Stream.of(find.matches()) : Stream.empty())
                .filter(matches ->
                        matches instanceof PublishedMatches.OfQuery || matches instanceof PublishedMatches.Numbered)
                .map(matches -> matches.paging().id())
                .distinct()
                .count();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "update_by_query | {'conflicts':'proceed','script':'ctx._source.n++'} | updated | 2700",
                "delete_by_query | {'conflicts':'proceed','query':{'match_all':{}}} | deleted | 2700",
                "reindex | {'source':{'index':'items'},'dest':{'index':'outside','op_type':'create'}} | created | 3000"
            })
    void aListingGoesOnAfterAFailover(String route, String body, String count, int expected) throws Exception {
        var store = new InstantStore();
        try (var shop = filledShop();
                var runner = new SteppedRunner(shop, store, steps)) {
            var answer = runner.post(route, Map.of("index", "items"), body);
            stepUntil(() -> !store.keys().isEmpty());
            for (int id = 0; id < DOCUMENTS; id += 10) shop.send("items-1", Operations.index("" + id, "{'n':50}"));
            shop.failOver();
            stepUntil(answer::isDone);

            assertThat(choicesFromTheStart()).isOne();
            assertThat(answer.join().path("failures")).isEmpty();
            assertThat(answer.join().path(count).asInt()).isEqualTo(expected);
            if (!count.equals("deleted"))
                assertThat(answer.join().path("version_conflicts").asInt()).isEqualTo(DOCUMENTS - expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ctx._index = params.to", "ctx._source.n = 1"})
    void aSmallMaxDocsPassesOverConflictsInFewBatches(String script) throws Exception {
        assertThat(batchesToPassOverConflicts(script)).isLessThan(DOCUMENTS / 100);
    }

    /** Each batch waits for the log. */
    private long batchesToPassOverConflicts(String script) throws Exception {
        try (var shop = filledShop();
                var runner = new SteppedRunner(shop, new InstantStore(), steps)) {
            for (int id = 0; id < DOCUMENTS; id++) shop.send(RebuiltShop.OUTSIDE, Operations.index("" + id, "{}"));
            var answer = runner.post("reindex", Map.of(), """
                    {'source':{'index':'items'},'dest':{'index':'outside','op_type':'create'},'conflicts':'proceed',
                     'max_docs':1,'script':{'source':'%s','params':{'to':'outside'}}}""".formatted(script));
            stepUntil(answer::isDone);

            assertThat(answer.join().path("version_conflicts").asInt()).isEqualTo(DOCUMENTS);
            return sent.stream()
                    .filter(request -> request instanceof ShardRequest.Writes writes
                            && !writes.operations().isEmpty())
                    .count();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, DOCUMENTS})
    void largeParametersAreNeitherSentNorParsedForEachDocument(int matches) throws Exception {
        String prices = IntStream.range(0, 60_000)
                .mapToObj(n -> "'sku-" + n + "':" + n)
                .collect(Collectors.joining(",", "{", "}"));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (var shop = filledShop(matches);
                var runner = new SteppedRunner(shop, new InstantStore(), steps)) {
            long allocated = threads.getTotalThreadAllocatedBytes();
            var answer = runner.post(
                    "update_by_query",
                    Map.of("index", "items"),
                    "{'script':{'source':'ctx._source.n += params[\\'sku-59999\\']','params':" + prices + "}}");
            stepUntil(answer::isDone);

            assertThat(threads.getTotalThreadAllocatedBytes() - allocated)
                    .as("bytes allocated, where one parse takes several times the parameters' length")
                    .isBetween(1L, (long) matches * prices.length());
            assertThat(answer.join().path("updated").asInt()).isEqualTo(matches);
            assertThat(Operations.describe(shop.send("items-1", Operations.get("900"))))
                    .contains("59999");
            Encoder wire = new Encoder();
            sent.forEach(request -> request.writeTo(wire));
            assertThat(wire.toBytes().length).isLessThan(20 * prices.length());
        }
    }
}
