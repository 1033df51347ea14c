package io.sluice.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceFilterTest {
    private static final String SOURCE =
            "{'price': 1.10 ,'é':'\\ud800', 'o':{'a':1e3,'b':null},'list':[{'a':1,'b':2},{'b':3},4],'x.y':true,'empty':{}}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            price,é |         | {'price':1.10,'é':'\\ud800'}
            o.a     |         | {'o':{'a':1e3}}
            *.a     |         | {'o':{'a':1e3},'list':[{'a':1}]}
            x       |         | {'x.y':true}
            o       | o.*     | {'o':{}}
            list    | *.b     | {'list':[{'a':1},4]}
            list    | *.a,*.b | {'list':[4]}
            empty,p |         | {'empty':{}}
            o.c     |         | {}
                    | *i*,é,o | {'x.y':true,'empty':{}}
            """)
    void keepsWhatIsAskedForAsItWasWritten(@Nullable String includes, @Nullable String excludes, String expected) {
        SourceFilter filter = Objects.requireNonNull(SourceFilter.fromParameters(null, includes, excludes));
        byte[] kept = filter.apply(SOURCE.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        assertThat(new String(kept, StandardCharsets.UTF_8)).isEqualTo(expected.replace('\'', '"'));
    }

    @Test
    void anExclusionLeavesElementsThatWereWrittenEmpty() {
        byte[] source = "{\"days\":[[9],[],{},{\"a_x\":1}],\"b_x\":2}".getBytes(StandardCharsets.UTF_8);
        assertThat(new SourceFilter(true, List.of(), List.of("*_x")).apply(source))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("{\"days\":[[9],[],{}]}");
        assertThat(new SourceFilter(true, List.of("*.a_x"), List.of()).apply(source))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("{\"days\":[{\"a_x\":1}]}");
    }

    /** A pattern with a star that matches nothing forces the general path, which parses the source. */
    @Test
    void plainNamesKeepWhatParsingKeeps() {
        Random random = new Random(1);
        List<String> names = List.of("a", "b", "a.b", "ab", "", ".", "é", "q\\\"", "\\u0063");
        List<String> values = List.of(
                "1",
                "-1.5e3",
                "null",
                "true",
                "''",
                "'}'",
                "'\\\\'",
                "'a long text, with \\' and é and \\\\\\' in it]'",
                "[]",
                "{}",
                "[ 1 , [ '] ' ] , { 'a' : '{' } ]",
                "{'a':{'b':2},'b':'\\\\'}");
        for (int round = 0; round < 5_000; round++) {
            String gap = List.of("", " ", "\r\n\t").get(random.nextInt(3));
            byte[] source = names.stream()
                    .filter(_ -> random.nextInt(3) == 0)
                    .map(name -> "'" + name + "'" + gap + ":" + gap + values.get(random.nextInt(values.size())))
                    .collect(Collectors.joining(gap + "," + gap, "{" + gap, gap + "}"))
                    .replace('\'', '"')
                    .getBytes(StandardCharsets.UTF_8);
            List<String> includes = Stream.of("a", "b", "c", "")
                    .filter(_ -> random.nextBoolean())
                    .toList();
            String excluded = List.of("a", "ab", "z").get(random.nextInt(3));
            assertThat(Json.parse(new SourceFilter(true, includes, List.of(excluded)).apply(source)))
                    .isEqualTo(Json.parse(new SourceFilter(true, includes, List.of(excluded, "none*")).apply(source)));
        }
    }

    @Test
    void namesSurviveWhateverTheyHold() {
        byte[] source = "{\"q\\\"\\n\\ud83d\\ude00\":1,\"z\":2}".getBytes(StandardCharsets.UTF_8);
        ObjectNode expected = ((ObjectNode) Json.parse(source)).without("z");
        assertThat(Json.parse(new SourceFilter(true, List.of(), List.of("z")).apply(source)))
                .isEqualTo(expected);
    }

    @Test
    void theElementsOfAnArrayThatItLooksIntoAreCounted() {
        byte[] source = ("{\"a\":[" + "0,".repeat(100_000) + "0]}").getBytes(StandardCharsets.UTF_8);
        assertThat(new SourceFilter(true, List.of("a.b"), List.of()).workingBytes(source))
                .isGreaterThan(3_000_000);
        assertThat(new SourceFilter(true, List.of("a"), List.of()).workingBytes(source))
                .isLessThan(500_000);
    }
}
