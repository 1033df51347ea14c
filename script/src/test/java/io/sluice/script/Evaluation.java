package io.sluice.script;

import io.sluice.error.SluiceException;
import io.sluice.script.runtime.Run;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Runs a script that needs no document. */
final class Evaluation {
    private static final String PARAMS = """
            {"n":3,"big":3000000000,"x":1.5,"s":"oak","list":[3,1,2],"map":{"a":1}}""";

    private Evaluation() {}

    /** Its result as JSON, or the reason of its 400. */
    static String of(String source) {
        try {
            return of(source, _ -> {});
        } catch (SluiceException e) {
            if (e.status() != 400) throw e;
            return e.reason();
        }
    }

    static String of(String source, LongConsumer listener) {
        Script script = new Script(source, PARAMS);
        Run run = new Run(Duration.ofDays(10).toMillis(), listener);
        run.params = JsonValues.params(script, true);
        return new Runner(script.compile(Purpose.FIELD), run)
                .value(1, value -> JsonValues.encode(value, run).toString());
    }
}
