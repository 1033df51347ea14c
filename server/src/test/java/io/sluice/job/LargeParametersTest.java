package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.sim.InstantStore;
import io.sluice.write.Operations;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
final class LargeParametersTest {
    private static final int DOCUMENTS = 400;

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ctx._source.n += 1; def catchy = 0 | false",
                "try { ctx._source.n += 1 } catch (Exception e) {} | true",
                "ctx._source.n += 1; params.clear() | true"
            })
    void aShortUpdateIsNotStoredAndOnlyRepeatedParsingTakesSeveralTurns(String source, boolean parsesForEach)
            throws Exception {
        var steps = new LinkedBlockingQueue<SteppedRunner.Step>();
        var store = new InstantStore();
        try (var shop = new RebuiltShop(folder, 1);
                var runner = new SteppedRunner(shop, store, steps)) {
            for (int id = 0; id < DOCUMENTS; id++) shop.send("items-1", Operations.index("" + id, "{'n':0}"));
            shop.refresh();
            var answer = runner.post(
                    "update_by_query",
                    Map.of("index", "items"),
                    "{'script':{'source':'%s','params':{'text':'%s'}}}".formatted(source, "x".repeat(100_000)));
            int turns = 0;
            while (!answer.isDone()) {
                SteppedRunner.Step step = steps.poll(JobRun.WAKE_MILLIS, TimeUnit.MILLISECONDS);
                if (step == null) continue;
                if (step.writesDocuments()) turns++;
                step.take().run();
            }

            assertThat(answer.join().path("updated").asInt()).isEqualTo(DOCUMENTS);
            assertThat(store.keys()).isEmpty();
            assertThat(turns > 1).as("whether %d turns are several", turns).isEqualTo(parsesForEach);
        }
    }
}
