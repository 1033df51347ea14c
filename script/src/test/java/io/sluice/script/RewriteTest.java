package io.sluice.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.script.runtime.Run;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RewriteTest {
    private static final String SOURCE = """
            {"price": 1.10, "stock": 5, "name": "\\u0061", "tags": [ 1e2, "x" ], "offers": [ {"id": 1, "p": 2.50}, {"id": 2, "p": 3} ]}""";

    private static Rewrite rewrite(String source) {
        Map<String, Object> ctx = new HashMap<>(Map.of("op", "index"));
        return Rewrite.of(
                new Script(source, "{\"item\":{\"id\":3}}"),
                ctx,
                SOURCE.getBytes(StandardCharsets.UTF_8),
                new Run(7, _ -> {}),
                1);
    }

    @Test
    void whatIsOnlyReadKeepsItsBytes() {
        Rewrite rewrite = rewrite(
                "String all = ctx._source.toString(); ctx._source.price = ctx._source.price; ctx._source = new HashMap(ctx._source)");
        assertThat(rewrite.changesSource()).isFalse();
    }

    @Test
    void onlyWhatChangesIsWrittenAgain() {
        Rewrite rewrite = rewrite("""
                ctx._source.stock -= 1; ctx._source.remove('name'); ctx._source.at = ctx._now;
                for (o in ctx._source.offers) if (o.id == 2) o.p *= 2;
                params.item.p = 0.1f; ctx._source.offers.add(params.item)""");
        assertThat(new String(rewrite.source(), StandardCharsets.UTF_8)).isEqualTo("""
                {"price":1.10,"stock":4,"tags":[ 1e2, "x" ],"offers":[{"id": 1, "p": 2.50},{"id":2,"p":6},{"p":0.1,"id":3}],"at":7}""");
    }

    @Test
    void aSecondRunDoesTheSame() {
        String source = "ctx._source.r = Math.random() + System.currentTimeMillis()";
        assertThat(rewrite(source).source()).isEqualTo(rewrite(source).source());
    }

    @Test
    void whatIsNoSourceIsRefused() {
        for (String source : List.of(
                "ctx._source = 5",
                "ctx.op = null",
                "ctx._source.me = ctx._source",
                "ctx._source[1] = 1",
                "ctx._source.i = [].iterator()"))
            assertThatThrownBy(() -> rewrite(source)).as(source).hasMessageStartingWith("runtime error");
    }
}
