package io.sluice.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShapesTest {
    private static final String MAPPING = "{'properties': {'title': {'type': 'text'}, 'price': {'type': 'long'}}}";

    @Test
    void aFingerprintOutlastsWhatIndexingDoesNotRead() {
        Schema first = schema("{'refresh_interval': '-1'}", MAPPING);
        Schema stored = Schema.of(json("{'refresh_interval': '1s'}"), first.mappings());

        assertThat(stored.fingerprint()).isEqualTo(first.fingerprint()).isGreaterThan(Integer.MAX_VALUE);
        assertThat(first.merge(json("{'_meta': {'owner': 'sales'}}")).fingerprint())
                .isEqualTo(first.fingerprint());
    }

    @Test
    void aFingerprintFollowsAllThatIndexingReads() {
        List<Schema> schemas = List.of(
                schema("{}", MAPPING),
                schema("{}", MAPPING).merge(json("{'properties': {'colour': {'type': 'keyword'}}}")),
                schema("{}", MAPPING).merge(json("{'dynamic': 'strict'}")),
                schema("{'analysis': {'analyzer': {'default': {'type': 'whitespace'}}}}", MAPPING),
                schema("{'mapping': {'coerce': false}}", MAPPING),
                schema("{'mapping': {'ignore_malformed': true}}", MAPPING),
                schema("{'mapping': {'depth': {'limit': 3}}}", MAPPING));

        assertThat(schemas).extracting(Schema::fingerprint).doesNotHaveDuplicates();
    }

    private static Schema schema(String settings, String mapping) {
        return Schema.of(json(settings), json(mapping));
    }

    private static ObjectNode json(String text) {
        return (ObjectNode) Json.parse(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
