package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.security.Role;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class PresentationTest {
    @Test
    void prettyKeepsHalfASurrogatePair() {
        String text = "a\ud800b";
        RestResponse answer = new Presentation(true, false, new FilterPath(List.of()), false)
                .render(SluiceException.illegalArgument(text));
        assertThat(Json.parse(answer.body()).at("/error/reason").asText()).isEqualTo(text);
    }

    @Test
    void anErrorThatAnEndpointReturnsIsNotFilteredButADocumentThatLooksLikeOneIs() {
        Route route = Route.named("get", Role.READ).on("GET", "/").to(_ -> new CompletableFuture<>());
        Presentation onlyIds = new Presentation(false, true, new FilterPath(List.of("_id")), false);
        JsonNode error = Errors.body(SluiceException.illegalArgument("bad price"));
        IntFunction<JsonNode> shownWith =
                status -> Json.parse(onlyIds.render(route, RestResponse.json(status, error), MemoryClaim.uncounted())
                        .body());
        assertThat(shownWith.apply(400).at("/error/reason").asText()).isEqualTo("bad price");
        assertThat(shownWith.apply(400).at("/error/stack_trace").asText()).contains("bad price");
        assertThat(shownWith.apply(200)).isEmpty();
    }

    @Test
    void onlyTheHighLevelClientGetsAFailedBulksItemsInsideItsError() {
        Route route =
                Route.named("bulk", Role.WRITE).on("POST", "/").failsByItem().to(_ -> new CompletableFuture<>());
        JsonNode failure = tree("{\"error\":{\"type\":\"down\"},\"status\":503,\"took\":1,\"items\":[{}]}");
        Function<String, JsonNode> shownTo =
                agent -> Json.parse(Presentation.of(new RestRequest("POST", Map.of(), new byte[0]), agent)
                        .render(route, RestResponse.json(503, failure), MemoryClaim.uncounted())
                        .body());
        assertThat(shownTo.apply("Apache-HttpAsyncClient/5.4 (Java/25)"))
                .isEqualTo(tree("{\"error\":{\"type\":\"down\",\"items\":[{}]},\"status\":503}"));
        assertThat(shownTo.apply("opensearch-java/3.1.0")).isEqualTo(failure);
    }

    @Test
    void aFilterPathThatWouldTakeSecondsIsRefused() {
        JsonNode wide = tree("{\"o\":[" + "{\"a\":1},".repeat(25_000) + "{}]}");
        JsonNode deep = tree("{\"o\":".repeat(90) + wide + "}".repeat(90));
        assertThat(filter(wide, Collections.nCopies(500, "o.a")).path("o")).hasSize(25_000);
        assertThat(filter(deep, Collections.nCopies(20, "**.x"))).isEmpty();
        assertThatThrownBy(() -> filter(wide, Collections.nCopies(3_000, "**.x")))
                .hasMessageContaining("[filter_path] has too many");
        assertThatThrownBy(() -> filter(deep, Collections.nCopies(50, "**." + "*.".repeat(90) + "z")))
                .hasMessageContaining("[filter_path] has too many");
    }

    private static JsonNode tree(String json) {
        return Json.parse(json.getBytes(StandardCharsets.UTF_8));
    }

    private static JsonNode filter(JsonNode answer, List<String> paths) {
        return new FilterPath(paths).apply(answer, answer.toString().length());
    }
}
