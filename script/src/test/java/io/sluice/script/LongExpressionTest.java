package io.sluice.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

final class LongExpressionTest {
    @Test
    void aSumFourTimesAsLongTakesAboutFourTimesTheCopying() {
        long forShort = bytesToTranslate(2_500);
        assertThat(bytesToTranslate(10_000)).isLessThan(6 * forShort);
    }

    @Test
    void oneThatIsTooLongIsRefusedBeforeItsEndIsRead() {
        assertThatThrownBy(() -> ExpressionTranslator.translate("a<".repeat(30_000) + "#", false))
                .hasMessageContaining("at most 65535 bytes");
    }

    private static long bytesToTranslate(int terms) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(ExpressionTranslator.translate("1+".repeat(terms) + "2", false))
                .endsWith("1.0 + 2.0");
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
