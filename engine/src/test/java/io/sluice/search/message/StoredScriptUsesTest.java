package io.sluice.search.message;

import static io.sluice.compare.Dice.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.json.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoredScriptUsesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'query': {'script': {'script': {%s}}}}",
                "{'query': {'terms_set': {'tags': {'terms': ['a'], 'minimum_should_match_script': {%s}}}}}",
                "{'aggs': {'some': {'filter': {'terms_set': {'tags': {'terms': ['a'], 'minimum_should_match_script': {%s}}}}}}}"
            })
    void everyPlaceForAScriptTakesAStoredOne(String search) {
        SearchBody body = new SearchBody(Json.toBytes(json(search.formatted("'id': 'all'"))));
        assertThat(body.usesStoredScripts()).isTrue();
        assertThat(Json.parse(StoredScriptUses.inline(body, _ -> "1").bytes()))
                .isEqualTo(json(search.formatted("'source': '1'")));
    }
}
