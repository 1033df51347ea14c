package io.sluice.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.RestResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeletionFailuresTest {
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
        DeletionFailures failures = new DeletionFailures();
        String[] each = statuses.split(" ", -1);
        for (String code : each)
            failures.add("items", "1", new SluiceException(Integer.parseInt(code), "e" + code, "why"));
        RestResponse answer = failures.answer(Json.object().put("deleted", deleted), deleted > 0);
        JsonNode body = Json.parse(answer.body());
        assertThat(answer.status()).isEqualTo(status);
        assertThat(body.at("/error/type").asText()).isEqualTo(type);
        assertThat(body.at("/error/root_cause/0/type").asText()).isEqualTo(type);
        assertThat(body.path("status").asInt()).isEqualTo(type.isEmpty() ? 0 : status);
        assertThat(body.path("deleted").asInt()).isEqualTo(deleted);
        assertThat(body.path("failures")).hasSize(each.length);
    }
}
