package io.sluice.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

final class JsonTokensTest {
    private static final List<String> NAMES = List.of(
            "a", "b", "", "price", "eight_of", "eight_of_", "eight_of_them_and_more", "a.b", "c", "d", "e", "f");
    private static final List<String> VALUES = List.of(
            "0",
            "-0",
            "12",
            "-7.50",
            "1e5",
            "2E-3",
            "3.0e+10",
            "true",
            "false",
            "null",
            "\"\"",
            "\"red\"",
            "\"größe 😀 日本\"",
            "\"a text that is longer than a few words\"",
            "\"a\\\"b\\n\"",
            "\"\\u00e9\"",
            "\"\uFFFD\"");
    private static final byte[] DAMAGE = "{}[]\",:\\ \t\r\n\0\b\f\u007f019-+.eEtfnaé/".getBytes(UTF_8);

    private final Random random = new Random(1);

    @Test
    void givesJacksonsTokensAndErrorsForAnyText() throws IOException {
        int plain = 0;
        for (int i = 0; i < 60_000; i++) {
            byte[] text = object(0).getBytes(UTF_8);
            for (int left = random.nextInt(3); left > 0 && text.length > 1; left--) text = damaged(text);
            if (PlainTokens.of(text) != null) plain++;
            long choices = random.nextLong();
            assertThat(ours(text, new Random(choices)))
                    .as(new String(text, UTF_8))
                    .isEqualTo(jacksons(text, new Random(choices)));
        }
        assertThat(plain).isBetween(10_000, 50_000);
    }

    @Test
    void aNameMayComeAgainOnlyInAnotherObject() {
        assertThat(PlainTokens.of("{\"a\":{\"b\":1,\"a\":2},\"b\":3}".getBytes(UTF_8)))
                .isNotNull();
        assertThat(PlainTokens.of("{\"a\":{\"b\":1},\"c\":2,\"a\":3}".getBytes(UTF_8)))
                .isNull();
    }

    private static List<String> ours(byte[] text, Random choices) {
        List<String> seen = new ArrayList<>();
        try (JsonTokens tokens = new JsonTokens(text)) {
            for (int open = 0; seen.isEmpty() || open > 0; ) {
                JsonToken next = tokens.next();
                seen.add(next + " " + tokens.text());
                if (choices.nextInt(8) == 0) tokens.skipChildren();
                if (choices.nextInt(20) == 0)
                    seen.add("at " + tokens.parser().currentTokenLocation().getByteOffset());
                open += depthAfter(next, tokens.current());
            }
            seen.add("ends " + tokens.ends());
        } catch (IOException e) {
            seen.add(Json.complaint(e));
        }
        return seen;
    }

    private static List<String> jacksons(byte[] text, Random choices) {
        List<String> seen = new ArrayList<>();
        try (JsonParser parser = Json.MAPPER.createParser(text)) {
            for (int open = 0; seen.isEmpty() || open > 0; ) {
                JsonToken next = parser.nextToken();
                seen.add(next + " " + parser.getText());
                if (choices.nextInt(8) == 0) parser.skipChildren();
                if (choices.nextInt(20) == 0)
                    seen.add("at " + parser.currentTokenLocation().getByteOffset());
                open += depthAfter(next, parser.currentToken());
            }
            seen.add("ends " + (parser.nextToken() == null));
        } catch (IOException e) {
            seen.add(Json.complaint(e));
        }
        return seen;
    }

    private static int depthAfter(JsonToken read, JsonToken reached) {
        if (read == null || read != reached) return 0;
        return read.isStructStart() ? 1 : read.isStructEnd() ? -1 : 0;
    }

    private String object(int depth) {
        StringJoiner members = new StringJoiner(space() + ",", "{" + space(), space() + "}");
        for (int left = random.nextInt(5); left > 0; left--)
            members.add("\"" + NAMES.get(random.nextInt(NAMES.size())) + "\"" + space() + ":" + value(depth));
        return members.toString();
    }

    private String value(int depth) {
        int kind = depth > 2 ? 2 : random.nextInt(8);
        if (kind == 0) return object(depth + 1);
        if (kind > 1) return space() + VALUES.get(random.nextInt(VALUES.size()));
        StringJoiner elements = new StringJoiner(",", "[", space() + "]");
        for (int left = random.nextInt(4); left > 0; left--) elements.add(value(depth + 1));
        return elements.toString();
    }

    private String space() {
        return List.of("", "", "", "", " ", "\r\n\t").get(random.nextInt(6));
    }

    private byte[] damaged(byte[] text) {
        int at = random.nextInt(text.length);
        byte other = random.nextInt(4) == 0 ? (byte) random.nextInt() : DAMAGE[random.nextInt(DAMAGE.length)];
        int kind = random.nextInt(8);
        if (kind == 0) return Arrays.copyOf(text, at + 1);
        byte[] changed = Arrays.copyOf(text, text.length + (kind < 4 ? 1 : 0));
        if (kind < 4) System.arraycopy(text, at, changed, at + 1, text.length - at);
        changed[kind == 1 ? text.length : at] = other;
        return changed;
    }
}
