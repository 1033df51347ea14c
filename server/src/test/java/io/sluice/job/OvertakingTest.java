package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.job.branch.BranchJobs;
import io.sluice.json.Json;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OvertakingTest {
    private boolean clientWaits = true;

    @Test
    void aRestoreThatWasGivenUpEndsOnlyIfNothingHasFollowedItsStart() {
        Overtaking overtaking = new Overtaking(version(1), () -> clientWaits);
        overtaking.requireNone(version(5));
        clientWaits = false;

        assertThatCode(() -> overtaking.requireNone(version(6))).doesNotThrowAnyException();
        assertThatThrownBy(() -> overtaking.requireNone(version(7))).hasMessageContaining("nothing was restored");
    }

    @Test
    void aRestoresLastWriteIsNotTriedAgainAfterEvenOneChange() {
        Overtaking overtaking = new Overtaking(version(1), () -> clientWaits);
        overtaking.requireNone(version(1));
        overtaking.requireNone(version(2));
        clientWaits = false;
        assertThatThrownBy(() -> overtaking.requireNone(version(3))).hasMessageContaining("nothing was restored");
    }

    @Test
    void aJobGoesOnOnlyIfItsClientStayedForTheAnswer() {
        Overtaking told = Overtaking.ofJob(version(1), 0, () -> clientWaits);
        Overtaking untold = Overtaking.ofJob(version(1), 0, () -> clientWaits);
        told.onAnswer();
        clientWaits = false;
        untold.onAnswer();
        assertThatCode(() -> told.requireNone(version(2))).doesNotThrowAnyException();
        assertThatThrownBy(() -> untold.requireNone(version(2))).hasMessageContaining("nothing was created");
    }

    @Test
    void aClientIsNotGivenTheTaskOfAJobThatWasDroppedAsGivenUp() {
        Overtaking.ofJob(version(1), 0, () -> true)
                .onNamingTask(() -> fail("a client that surely waits is answered at once"));

        Overtaking doubted = Overtaking.ofJob(version(1), 0, () -> false);
        SluiceException dropped = catchThrowableOfType(SluiceException.class, () -> doubted.requireNone(version(2)));
        assertThatCode(() -> doubted.onNamingTask(Json::object)).doesNotThrowAnyException();
        assertThatThrownBy(() -> doubted.onNamingTask(() -> Errors.body(dropped)))
                .hasMessageContaining("nothing was created");
    }

    @Test
    void aCloneAnswersAtItsTimeoutOnlyIfItCannotBeDropped() {
        var result = new CompletableFuture<ObjectNode>();
        Overtaking told = Overtaking.ofJob(version(1), 0, () -> clientWaits);
        assertThat(BranchJobs.resultWithin(Duration.ZERO, result, "copy", told)
                        .at("/response/acknowledged")
                        .asText())
                .isEqualTo("false");
        clientWaits = false;
        assertThatCode(() -> told.requireNone(version(2))).doesNotThrowAnyException();

        Overtaking doubted = Overtaking.ofJob(version(1), 0, () -> false);
        SluiceException dropped = catchThrowableOfType(SluiceException.class, () -> doubted.requireNone(version(2)));
        var _ = result.completeOnTimeout(Errors.body(dropped), 200, TimeUnit.MILLISECONDS);
        assertThatThrownBy(() -> BranchJobs.resultWithin(Duration.ZERO, result, "copy", doubted))
                .hasMessageContaining("nothing was created");
    }

    @Test
    void aLaterRunnerDropsOnlyAJobThatNobodyHasAwaited() {
        assertThatCode(() -> Overtaking.ofResumedJob(false).requireNone(version(2)))
                .doesNotThrowAnyException();
        Overtaking unawaited = Overtaking.ofResumedJob(true);
        assertThatThrownBy(() -> unawaited.requireNone(version(2))).hasMessageContaining("nothing was created");
        unawaited.onRepeatAnswered();
        assertThatCode(() -> unawaited.requireNone(version(2))).doesNotThrowAnyException();
    }

    private static Catalog version(long version) {
        return new Catalog("cluster", version, new TreeMap<>(), List.of());
    }
}
