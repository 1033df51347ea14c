package io.sluice.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

final class ValidJsonTest {
    private static final List<String> TEXTS = List.of("", "a", "]", "},{", "\\\"", "\\\\", "\\u00e9", "größe 日本 \\n:[");
    private static final List<String> OTHERS = List.of("0", "-1.50", "1e9", "true", "false", "null");
    private static final List<String> SPACES = List.of("", "", "", " ", "\r\n\t");

    private final Random random = new Random(1);

    @Test
    void knownJsonComesApartAsTheParserTakesItApart() {
        for (int i = 0; i < 3_000; i++) {
            byte[] text = value(3).getBytes(StandardCharsets.UTF_8);
            assertThat(partsOf(RawJson.ofValid(text), false)).isEqualTo(partsOf(RawJson.of(text), true));
            if (RawJson.of(text).isObject())
                assertThat(RawJson.object(RawJson.ofValid(text).members()).tree())
                        .isEqualTo(Json.parse(text));
        }
    }

    private static String partsOf(RawJson given, boolean parsed) {
        RawJson json = parsed ? RawJson.of(given.toBytes()) : given;
        if (json.isArray())
            return json + "="
                    + json.elements().stream()
                            .map(part -> partsOf(part, parsed))
                            .toList();
        Map<String, String> parts = new LinkedHashMap<>();
        if (json.isObject()) json.members().forEach((name, part) -> parts.put(name, partsOf(part, parsed)));
        return json + "=" + parts;
    }

    private String value(int depth) {
        int kind = random.nextInt(depth == 0 ? 2 : 6);
        if (kind < 2) return pick(SPACES) + (kind == 0 ? pick(OTHERS) : '"' + pick(TEXTS) + '"') + pick(SPACES);
        boolean named = kind % 2 == 0;
        StringJoiner parts = new StringJoiner(",", named ? "{" : "[", pick(SPACES) + (named ? "}" : "]"));
        for (int left = random.nextInt(4); left > 0; left--)
            parts.add((named ? pick(SPACES) + '"' + left + pick(TEXTS) + '"' + pick(SPACES) + ':' : "")
                    + value(depth - 1));
        return pick(SPACES) + parts + pick(SPACES);
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
