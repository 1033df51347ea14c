package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.sim.InstantStore;
import io.sluice.write.Operations;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each option of a job by query is obeyed or refused. */
@Timeout(120)
final class JobOptionsTest {
    private final BlockingQueue<SteppedRunner.Step> steps = new LinkedBlockingQueue<>();
    private final List<SteppedRunner.Step> taken = new ArrayList<>();
    private RebuiltShop shop;
    private SteppedRunner runner;

    @BeforeEach
    void fill(@TempDir Path folder) throws IOException {
        shop = new RebuiltShop(folder, 1);
        shop.addOutsideIndex();
        for (int id = 0; id < 8; id++) shop.send("items-1", Operations.index("" + id, "{'n':0}"));
        shop.refresh();
        // A deletion takes only what is measurably older than its request.
        JobRun.sleep(JobRun.WAKE_MILLIS);
        runner = new SteppedRunner(shop, new InstantStore(), steps);
    }

    @AfterEach
    void close() throws IOException {
        runner.close();
        shop.close();
    }

    private CompletableFuture<JsonNode> post(String route, String query, String body) {
        Map<String, String> params = new HashMap<>(Map.of("index", "items"));
        for (String pair : query.split("&", -1)) params.put(pair.split("=", -1)[0], pair.split("=", -1)[1]);
        String copy = "'source':{'index':'%s'},'dest':{'index':'%s'}".formatted("outside", "items");
        String usual = route.equals("reindex") ? copy : "'query':{'match_all':{}}";
        return runner.post(
                route, params, body.startsWith("{") ? body : "{" + usual + (body.isEmpty() ? "" : "," + body) + "}");
    }

    private void stepUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            SteppedRunner.Step step = steps.poll(5, TimeUnit.MILLISECONDS);
            if (step == null) continue;
            taken.add(step);
            Thread.startVirtualThread(step.take());
        }
    }

    private JsonNode answerTo(String route, String query, String body) throws InterruptedException {
        CompletableFuture<JsonNode> answer = post(route, query, body);
        stepUntil(answer::isDone);
        return answer.join();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            delete_by_query | max_docs=6                 | 'max_docs':2          | two different values
            update_by_query | max_docs=2                 | 'max_docs':6          | two different values
            reindex         | max_docs=6                 | 'max_docs':2          | two different values
            reindex         | max_docs=6                 | 'size':2              | two different values
            reindex         | max_docs=6                 | 'size':2,'max_docs':6 | size
            delete_by_query | conflicts=proceed          | 'conflicts':'abort'   | two different values
            update_by_query | scroll_size=6              | 'size':2              | two different values
            update_by_query | max_docs=2                 | '_source':['n']       | whole documents
            update_by_query | max_docs=2                 | '_source':false       | whole documents
            update_by_query | scroll=soon                | ""                    | scroll
            update_by_query | request_cache=maybe        | ""                    | request_cache
            reindex         | wait_for_active_shards=few | ""                    | wait_for_active_shards
            """)
    void anOptionThatCannotBeObeyedIsRefusedBeforeAnyWrite(String route, String query, String body, String reason) {
        assertThatThrownBy(() -> answerTo(route, query, body)).hasMessageContaining(reason);
        assertThat(taken).noneMatch(SteppedRunner.Step::writesDocuments);
    }

    @Test
    void anOptionMayBeGivenTwiceWithOneValue() throws Exception {
        JsonNode answer =
                answerTo("delete_by_query", "max_docs=02&conflicts=proceed", "'max_docs':2,'conflicts':'proceed'");
        assertThat(answer.path("deleted").asInt()).isEqualTo(2);
    }

    @Test
    void requireAliasHoldsForTheIndexThatAScriptNames() throws Exception {
        shop.send("outside", Operations.index("x", "{'n':0}"));
        shop.refresh("outside");
        JsonNode answer = answerTo(
                "reindex",
                "require_alias=true",
                "'script':{'source':'ctx._index = params.to','params':{'to':'items-1'}}");
        assertThat(answer.at("/error/reason").asText()).contains("[items-1] is not an alias");
        assertThat(taken).noneMatch(SteppedRunner.Step::writesDocuments);
    }

    @Test
    @AtFeatureLevel(2)
    void requireAliasIsRefusedWhereAResumedScriptWouldForgetIt() throws Exception {
        assertThatThrownBy(() -> answerTo("reindex", "require_alias=true", "'script':'ctx._index = ctx._id'"))
                .hasMessageContaining("feature level 3 for [require_alias]");
    }

    /** The throttle makes it a stored job. */
    @ParameterizedTest
    @CsvSource({"refresh=true", "refresh=true&requests_per_second=1000&scroll_size=4"})
    void aRefreshWaitsUntilEveryNodesNamesLeadToTheWrites(String query) throws Exception {
        shop.catalog.namesSpread = new CompletableFuture<>();
        CompletableFuture<JsonNode> answer = post("delete_by_query", query, "");
        stepUntil(() -> answer.isDone() || (shop.catalog.namesSpread.getNumberOfDependents() > 1 && hasRefreshed()));
        assertThat(answer).isNotDone();
        shop.catalog.namesSpread.complete(null);
        stepUntil(answer::isDone);
        assertThat(answer.join().path("deleted").asInt()).isEqualTo(8);
    }

    private boolean hasRefreshed() {
        return taken.stream()
                .flatMap(step -> step.requests().stream())
                .anyMatch(ShardRequest.Refresh.class::isInstance);
    }
}
