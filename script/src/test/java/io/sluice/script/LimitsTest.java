package io.sluice.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import io.sluice.script.runtime.Run;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LimitsTest {
    private static final String DOUBLED =
            "def a = [1]; def b = [1]; for (int i = 0; i < 60; i++) { a = [a, a]; b = [b, b] } ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "while (true) {}",
                "while (true) { try { Integer.parseInt(params.s) } catch (Exception e) {} }",
                "try { for (;;) {} } catch (Exception e) { 1 }",
                "int f(int n) { n == 0 ? 0 : f(n - 1) + f(n - 1) } f(60)",
                DOUBLED + "a.hashCode()",
                DOUBLED + "a == b",
                DOUBLED + "[a].contains(b)",
                DOUBLED + "new HashSet().add(a)",
                DOUBLED + "[a: 1]",
                "def a = [:]; def b = [:]; for (int i = 0; i < 24; i++) { a = [a: null]; b = [b: null] } a == b",
                "def l = []; for (int i = 0; i < 100000; i++) l.add(i); l.containsAll(l)",
                "String s = 'a'; for (int i = 0; i < 20; i++) s += s; s.contains(s.substring(500000) + 'b')"
            })
    void stepsAreBounded(String source) {
        assertThat(Evaluation.of(source)).contains("painless_error: the script took more than 10000000 steps");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "String s = 'a'; while (true) s += s",
                "def l = [1]; while (true) l.addAll(l)",
                "def b = new StringBuilder('a'); while (true) b.append(b)",
                "new long[2000000000]",
                "new def[100000][100000][100000][100000][100000]",
                "String s = 'a'; for (int i = 0; i < 15; i++) s += s; s.replace('a', s)",
                DOUBLED + "'' + a",
                DOUBLED + "a"
            })
    void memoryIsBounded(String source) {
        assertThat(Evaluation.of(source)).contains("painless_error: the script allocated more than 128 MB");
    }

    @Test
    void depthIsBounded() {
        assertThat(Evaluation.of("int f(int n) { f(n + 1) } f(0)")).contains("more than 100 deep");
        assertThat(
                        Evaluation.of(
                                "def c = Comparator.naturalOrder(); for (int i = 0; i < 99999; i++) c = c.reversed(); [1, 2].sort(c)"))
                .contains("more than 100 deep");
        for (String use : List.of("a", "'' + a", "a.hashCode()", "a == [a]"))
            assertThat(Evaluation.of("def a = []; a.add(a); " + use)).contains("holds itself");
        for (String piece :
                List.of("(", "[", "-", "!", "{", "if (true) ", "1 + ", "f(", "true ? 1 : ", "f(x -> ", "(int) "))
            assertThat(Evaluation.of(piece.repeat(5000) + "1")).as(piece).contains("nested more than 400 deep");
        assertThat(Evaluation.of("(".repeat(190) + "1" + " + 1".repeat(190) + ")".repeat(190)))
                .isEqualTo("191");
    }

    @Test
    void sizeIsBounded() {
        assertThat(Evaluation.of("1;".repeat(40_000))).contains("at most 65535 bytes");
        assertThat(Evaluation.of("[" + "1,".repeat(30_000) + "1]")).contains("too large to compile");
        assertThat(Evaluation.of("'" + "😀".repeat(16_000) + "'.length()")).isEqualTo("32000");
    }

    @Test
    void theListenerHearsOfMemoryBeforeItIsTakenAndCannotBeCaught() {
        SluiceException full = SluiceException.rejected("full");
        assertThatThrownBy(() -> Evaluation.of("try { new long[1000000].length } catch (Exception e) { 0 }", bytes -> {
                    if (bytes >= 8_000_000) throw full;
                }))
                .isSameAs(full);
        assertThatThrownBy(() -> Evaluation.of("try { while (true) {} } catch (IllegalStateException e) { 0 }", _ -> {
                    throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
    }

    @Test
    void eachDocumentHasLimitsOfItsOwn() {
        Script script = new Script("for (int i = 0; i < 4000000; i++) {} new long[7000000].length", "{}");
        Runner runner = new Runner(script.compile(Purpose.NUMBER), new Run(0, _ -> {}));
        for (int doc = 0; doc < 4; doc++) assertThat(runner.number(doc)).isEqualTo(7_000_000);
    }
}
