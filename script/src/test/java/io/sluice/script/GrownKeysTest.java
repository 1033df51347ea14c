package io.sluice.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.script.runtime.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keys that grow after a table has taken them. They stay so small that a comparison which nobody pays for ends, and fails the test. */
final class GrownKeysTest {
    /** The lists a and b have one hash. */
    private static final String START =
            "def a = ['Aa'], b = ['BB'], p = 1, q = 1; for (int i = 0; i < 24; i++) { p = [p, p]; q = [q, q] } def x = p, y = q;";

    private static final String GROW = "a[0] = x; b[0] = y;";

    static List<String> uses() {
        List<String> uses = new ArrayList<>();
        for (String table : List.of(
                "def s = new HashSet([a, b]);",
                "def s = [a: 1, b: 2].keySet();",
                "def m = new LinkedHashMap(); m[a] = 1; m[b] = 2; def s = m.values();",
                "def m = [a: 1]; m.putIfAbsent(b, 2); def s = m.entrySet();",
                "def m = [a: 1]; m.computeIfAbsent(b, k -> 2); def s = m.values();")) {
            uses.add(table + GROW + "def seen = []; s.removeIf(e -> seen.add(1) && seen.size() == 2)");
            uses.add(table + "def it = s.iterator(); it.next(); it.next();" + GROW + "it.remove()");
        }
        for (String removal : List.of("removeAll([2])", "retainAll([1])"))
            uses.add("def m = [a: 1, b: 2];" + GROW + "m.values()." + removal);
        // So many keys of one hash make a tree, which is searched again after the lambda.
        String tree = "def m = [:]; for (int i = 0; i < 12; i++) m[[i, -31 * i]] = 1; def c = [12, -372];";
        String lambda = " -> { for (def key : m.keySet()) key[0] = x; c[0] = y; return 1 })";
        for (String call : List.of("computeIfAbsent(c, k", "compute(c, (k, v)")) uses.add(tree + "m." + call + lambda);
        // A set that cannot find its own element still equals itself.
        uses.add("def c = [], t = new HashSet([c]); c.add(1); def s = new HashSet([[t, new HashSet([a])]]);"
                + "a[0] = x; s.add([t, new HashSet([b])])");
        uses.add("def e = [1: new HashSet([a])].entrySet().iterator().next(), m = [e: 1]; a[0] = x;"
                + "m.keySet().remove([1: new HashSet([b])].entrySet().iterator().next())");
        uses.add(
                "def m = new TreeMap(), n = new TreeMap(); m[new StringBuilder()] = [a: 1]; n[new StringBuilder()] = [b: 1];"
                        + "a[0] = x; m.entrySet().remove(n.entrySet().iterator().next())");
        return uses;
    }

    @ParameterizedTest
    @MethodSource("uses")
    void theyArePaidFor(String use) {
        assertThat(Evaluation.of(START + use + "; 0")).contains("more than 10000000 steps");
    }

    @Test
    void aSourcePaysForAKeyThatGrewInALambda() {
        Script script = new Script(START + "ctx._source.compute([], (k, v) -> { k.add(x); return null })", "{}");
        assertThatThrownBy(() -> Rewrite.of(
                        script, new HashMap<>(Map.of("op", "index")), "{}".getBytes(UTF_8), new Run(0, _ -> {}), 0))
                .hasMessageContaining("more than 10000000 steps");
    }

    @Test
    void manyOrdinaryKeysCanBeRemoved() {
        assertThat(Evaluation.of("def m = [:]; for (int i = 0; i < 40000; i++) m[[i / 200, i % 200]] = i;"
                        + "m.values().removeIf(v -> v != 207); [m.keySet(), m.values(), m.values() == m.values()]"))
                .isEqualTo("[[[1,7]],[207],true]");
    }
}
