package io.sluice.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.script.runtime.Run;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RewriterTest {
    private static final String PARAMS = "{\"tags\":[1],\"padding\":\"" + "x".repeat(2_000) + "\"}";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ctx._source.tags = [params.tags[0], 2] | 0",
                "params.tags.add(2); ctx._source.tags = params.tags | 0",
                "ctx._source.tags = params.remove('tags'); ctx._source.tags.add(2) | 0",
                "try { params.tags.add(2) } catch (Exception e) {} ctx._source.tags = params.tags | 3"
            })
    void eachDocumentFindsTheParametersAsTheyWereGiven(String source, int furtherClaims) {
        Rewriter rewriter = Rewriter.forMany(new Script(source, PARAMS), _ -> true);
        AtomicInteger claims = new AtomicInteger();
        for (int document = 0; document < 3; document++) {
            Rewrite rewrite = rewriter.rewrite(
                    Map.of("op", "index"), "{}".getBytes(UTF_8), new Run(0, _ -> {}), 0, _ -> claims.incrementAndGet());
            assertThat(rewrite.source()).asString(UTF_8).isEqualTo("{\"tags\":[1,2]}");
        }
        assertThat(claims).hasValue(furtherClaims);
    }
}
