package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.json.Json;
import io.sluice.rest.RestResponse;
import io.sluice.rest.byquery.ByQueryEndpoints;
import io.sluice.write.JobCounts;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobAnswersTest {
    private static RestResponse answer(QueryOrder.Verb verb, String statuses, int deleted) {
        JobProgress progress = new JobProgress();
        progress.unwritten = new JobCounts(0, 0, deleted, 0, 0, List.of());
        for (String code : statuses.split(" ", -1))
            progress.unwritten = progress.unwritten.plus(
                    JobCounts.failed("items", "1", new SluiceException(Integer.parseInt(code), "e" + code, "why")));
        var order = new QueryOrder(
                verb, IndexExpression.EVERYTHING, List.of(), "{}", null, 99, false, false, 1, 0, 0, null);
        return ByQueryEndpoints.toClient(verb, new JobAnswers(order, progress, -1).result());
    }

    @ParameterizedTest
    @CsvSource({"400, 0, 400", "400, 7, 500", "503, 0, 500", "409, 7, 409"})
    void anUpdateThatMayHaveWrittenHasNoStatusThatClientsRepeat(String statuses, int written, int status) {
        assertThat(answer(QueryOrder.Verb.UPDATE, statuses, written).status()).isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            503,     0, 503, e503
            403,     0, 403, e403
            403,     7, 503, e403
            409 429, 0, 429, e429
            409 403, 7, 503, e403
            403 500, 7, 503, e500
            409,     7, 409, ''
            409 403, 0, 409, ''
            """)
    void anyStatusButAConflictsHasAnErrorBesideTheCounts(String statuses, int deleted, int status, String type) {

        String[] each = statuses.split(" ", -1);
        RestResponse answer = answer(QueryOrder.Verb.DELETE, statuses, deleted);
        JsonNode body = Json.parse(answer.body());
        assertThat(answer.status()).isEqualTo(status);
        assertThat(body.at("/error/type").asText()).isEqualTo(type);
        assertThat(body.at("/error/root_cause/0/type").asText()).isEqualTo(type);
        assertThat(body.path("status").asInt()).isEqualTo(type.isEmpty() ? 0 : status);
        assertThat(body.path("deleted").asInt()).isEqualTo(deleted);
        assertThat(body.path("failures")).hasSize(each.length);
    }
}
