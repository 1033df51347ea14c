package io.sluice.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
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
            list    | *.b     | {'list':[{'a':1},{},4]}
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
    void namesSurviveWhateverTheyHold() {
        byte[] source = "{\"q\\\"\\n\\ud83d\\ude00\":1,\"z\":2}".getBytes(StandardCharsets.UTF_8);
        ObjectNode expected = ((ObjectNode) Json.parse(source)).without("z");
        assertThat(Json.parse(new SourceFilter(true, List.of(), List.of("z")).apply(source)))
                .isEqualTo(expected);
    }
}
