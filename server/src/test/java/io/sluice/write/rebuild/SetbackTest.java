package io.sluice.write.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import org.junit.jupiter.api.Test;

final class SetbackTest {
    private long nowMillis;

    @Test
    void failuresAreToldOnceTheyLastAndUntilTheFeedAdvances() {
        Setback setback = new Setback(new ShardId("u1", 0), () -> nowMillis);
        setback.onFailure("first");
        nowMillis += Setback.LASTING_MILLIS - 1;
        setback.onFailure("latest");
        assertThat(setback.lasting()).isNull();
        nowMillis++;
        assertThat(setback.lasting()).isEqualTo("latest");
        setback.onAdvance();
        assertThat(setback.lasting()).isNull();
    }
}
