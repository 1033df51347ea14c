package io.sluice.write.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import org.junit.jupiter.api.Test;

final class RetryCauseTest {
    private long nowMillis;

    @Test
    void failuresAreToldOnceTheyLastAndUntilTheFeedAdvances() {
        RetryCause retryCause = new RetryCause(new ShardId("u1", 0), () -> nowMillis);
        retryCause.onFailure("first");
        nowMillis += RetryCause.LASTING_MILLIS - 1;
        retryCause.onFailure("latest");
        assertThat(retryCause.lasting()).isNull();
        nowMillis++;
        assertThat(retryCause.lasting()).isEqualTo("latest");
        retryCause.onAdvance();
        assertThat(retryCause.lasting()).isNull();
    }
}
