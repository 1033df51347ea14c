package io.sluice.write.primary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryClaim;
import io.sluice.script.Rewrite;
import io.sluice.script.Script;
import io.sluice.write.Operation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ScriptAccountTest {
    private final AtomicLong now = new AtomicLong();

    private static Rewrite run(ScriptAccount account, String source) {
        var scripted = new Operation.Scripted(new Script(source, "{}"), null, false, false, "shop", 0, 0, false);
        return account.run(scripted, "1", null, "{}".getBytes(UTF_8));
    }

    private long pass(Duration time) {
        return now.addAndGet(time.toNanos());
    }

    @Test
    void aSlowScriptEndsTheTurnHoweverFewItsSteps() {
        ScriptAccount account = new ScriptAccount(MemoryClaim.uncounted(), () -> pass(Duration.ofMillis(100)));
        assertThat(run(account, "ctx._source.n = 1").changesSource()).isTrue();
        assertThat(run(account, "for (int i = 0; i < 50000; i++) {} ctx._source.n = 1")
                        .changesSource())
                .isTrue();
        assertThatThrownBy(() -> run(account, "ctx._source.n = 1"))
                .isInstanceOfSatisfying(
                        SluiceException.class, e -> assertThat(e.status()).isEqualTo(429));
    }

    @Test
    void scriptsSideBySideCountOnceAndAPauseCountsASecond() {
        BusyTime time = new BusyTime(now::get);
        pass(Duration.ofMinutes(1));
        time.onStart();
        time.onStart();
        pass(Duration.ofMillis(200));
        time.onProgress();
        pass(Duration.ofMinutes(1));
        time.onEnd();
        time.onEnd();
        assertThat(Duration.ofNanos(time.nanos())).isEqualTo(Duration.ofMillis(1200));
    }
}
