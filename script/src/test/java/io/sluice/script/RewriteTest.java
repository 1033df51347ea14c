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

    /** The list takes a few hundred bytes, and its text 16 million parts. */
    @Test
    void whatIsLeftInTheContextIsPaidForByTheScript() {
        String doubled =
                "def k = []; Map all = ctx; %s; def a = [1]; for (int i = 0; i < 24; i++) a = [a, a]; k.add(a)";
        for (String place :
                List.of("ctx._id = k", "ctx._index = k", "ctx._routing = k", "ctx._version = k", "all.put(k, 1)")) {
            assertThatThrownBy(() -> rewrite(doubled.replace("%s", place)))
                    .as(place)
                    .hasMessageContaining("painless_error");
            assertThatThrownBy(() -> rewrite("def k = []; Map all = ctx; " + place + "; k.add([k])"))
                    .as(place)
                    .hasMessageContaining("holds itself");
        }
    }

    @Test
    void theContextLeavesAsShortTextsAndNumbers() {
        Rewrite rewrite =
                rewrite("ctx._id = [1, 2]; ctx._routing = new StringBuilder('r'); ctx._version = 3L; ctx.put([7], [])");
        assertThat(rewrite.ctx())
                .containsEntry("_id", "[1, 2]")
                .containsEntry("_routing", "r")
                .containsEntry("_version", 3L);
        assertThatThrownBy(rewrite::requireKnownContext).hasMessage("Invalid fields added to context [[7]]");
        assertThatThrownBy(() -> rewrite("String s = 'a'; for (int i = 0; i < 20; i++) s += s; ctx.op = s"))
                .hasMessageContaining("[ctx.op] may have at most");
    }

    private static String valueOf(String expression) {
        return String.valueOf(rewrite("ctx._source.out = " + expression).after().get("out"));
    }

    @Test
    void anObjectOfTheSourceIsALinkedHashMap() {
        assertThat(
                        valueOf(
                                "[ctx._source instanceof HashMap, ctx._source.offers[0] instanceof LinkedHashMap, ((HashMap) ctx._source).stock]"))
                .isEqualTo("[true,true,5]");
    }

    @Test
    void aNumberThatIsMovedKeepsItsSpelling() {
        assertThat(valueOf("[ctx._source.remove('price'), ctx._source.tags[0], ctx._source.tags[0] * 1]"))
                .isEqualTo("[1.10,1e2,100.0]");
    }
}
