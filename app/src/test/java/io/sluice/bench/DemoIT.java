package io.sluice.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.Script;
import org.junit.jupiter.api.Test;

class DemoIT {
    @Test
    void theDemoKillsAPrimaryAndFindsEveryAcknowledgedWrite() {
        assertThat(Script.run("demo").succeeded().output())
                .containsSubsequence("lag by node", "Killing node-", "PASSED: all 16 copies", "Stopped the cluster")
                .doesNotContain("\033");
    }
}
