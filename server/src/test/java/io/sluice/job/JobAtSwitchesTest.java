package io.sluice.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import io.sluice.job.JobAtSwitches.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job that reports success has done all its work where its names lead. It never touches what was written since its start, and stops
 * only with a cause. {@code -Djobs.first=S -Djobs.count=N} runs other seeds. A seed fixes the deeds, but not the order of a runner's threads.
 */
final class JobAtSwitchesTest {
    @TempDir
    Path folder;

    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("jobs.first", 0), seed -> seed + 1)
                .limit(Long.getLong("jobs.count", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyDeedMayComeAfterAnyStep(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        try (var job =
                new JobAtSwitches(folder, anyShards(random), random.nextBoolean() ? Kind.DELETION : Kind.UPDATE)) {
            harass(job, random, () -> {});
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItMayInAnyKindOfJobBesideWritesToIndicesThatTheAliasHasLeft(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(~seed);
        try (var job =
                new JobAtSwitches(folder, anyShards(random), Kind.values()[(int) (seed % Kind.values().length)])) {
            harass(
                    job,
                    random,
                    () -> job.changeInOthers(random.nextInt(JobAtSwitches.DOCUMENTS), random.nextBoolean()));
        }
    }

    private static void harass(JobAtSwitches job, SplittableRandom random, Runnable beforeEachStep) throws Exception {
        boolean isPattern = random.nextBoolean();
        boolean isOvertaken = !isPattern && random.nextBoolean() && job.shop.beginRebuild(anyShards(random));
        job.start(isPattern ? "items*" : "items", random.nextInt(4) > 0);
        if (isOvertaken) {
            while (!job.awaitStep()) Thread.onSpinWait();
            for (int steps = random.nextInt(3); steps > 0; steps--) job.step();
            job.rebuild(1, true);
        }
        job.stepUntil(job::hasChosen);
        boolean mayStopIt = random.nextBoolean();
        for (int turn = 0; turn < 40 && job.response().isEmpty(); turn++) {
            for (int deeds = random.nextInt(-3, 4); deeds > 0; deeds--) act(job, random, mayStopIt);
            beforeEachStep.run();
            if (job.step()) continue;
            job.rebuild(anyShards(random), true);
            job.wakeRunners();
            job.unthrottle();
        }
        job.finishAndJudge();
    }

    private static int anyShards(SplittableRandom random) {
        return 1 + random.nextInt(RebuiltShop.MOST_SHARDS);
    }

    private static void act(JobAtSwitches job, SplittableRandom random, boolean mayStopIt) throws IOException {
        int id = random.nextInt(JobAtSwitches.DOCUMENTS);
        switch (random.nextInt(mayStopIt ? 16 : 12)) {
            case 0 -> job.rewrite(id);
            case 1 -> job.delete(id);
            case 2, 3, 4 -> job.resend(id);
            case 5, 6 -> job.rebuild(anyShards(random), true);
            case 7 -> job.loseRunner(true);
            case 8 -> job.loseRunner(false);
            case 9 -> job.wakeRunners();
            case 10 -> job.unthrottle();
            case 11 -> job.shop.setClosed(false);
            case 12, 13, 14 -> job.moveAlias(id);
            default -> {
                if (id % 3 == 0) job.cancel();
                else if (id % 3 == 1) job.closeIndex();
                else job.rebuild(anyShards(random), false);
            }
        }
    }

    private JobAtSwitches deletionAtAThird(String names) throws Exception {
        var job = new JobAtSwitches(folder, 2, Kind.DELETION);
        job.start(names, true);
        job.stepUntil(job::hasDoneAThird);
        return job;
    }

    private static void assertStops(JobAtSwitches job) throws InterruptedException {
        assertThat(job.finishAndJudge().at("/failures/0/cause/type").asText()).isEqualTo("alias_changed_exception");
    }

    /** Those that were deleted begin again at version 1, and the others keep their version and source. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatIsSentAgainAfterASwitchStaysAndStopsNothing(boolean switchesAgain) throws Exception {
        try (var job = deletionAtAThird("items")) {
            job.rebuild(3, true);
            IntStream.range(0, JobAtSwitches.DOCUMENTS).forEach(job::resend);
            if (switchesAgain) job.rebuild(1, true);
            assertThat(job.hasDoneAThird())
                    .as("whether the deleted ones are still gone")
                    .isFalse();
            assertThat(job.finishAndJudge().path("deleted").asInt()).isEqualTo(JobAtSwitches.DOCUMENTS / 3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, JobAtSwitches.DOCUMENTS})
    void anUpdateThatLosesItsRunnerBeforeItsListIsStoredKeepsToItsChoice(int changed) throws Exception {
        try (var job = new JobAtSwitches(folder, 2, Kind.UPDATE)) {
            job.start("items", true);
            job.stepUntil(job::hasChosen);
            job.loseRunner(true);
            job.delete(0);
            IntStream.range(1, changed).forEach(job::rewrite);
            job.rewrite(JobAtSwitches.DOCUMENTS);
            job.shop.refresh();
            var response = job.finishAndJudge();
            assertThat(response.path("total").asInt()).isEqualTo(JobAtSwitches.DOCUMENTS);
            assertThat(response.path("version_conflicts").asInt()).isEqualTo(changed);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"UPDATE", "DELETION"})
    void aJobOnAPatternMayBeginDuringARebuild(Kind kind) throws Exception {
        try (var job = new JobAtSwitches(folder, 2, kind)) {
            job.shop.beginRebuild(3);
            job.start("items*", true);
            job.stepUntil(() -> job.response().isPresent() || job.hasDoneAThird());
            job.rebuild(3, true);
            assertThat(job.finishAndJudge().path("total").asInt()).isEqualTo(JobAtSwitches.DOCUMENTS);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void aJobOnAPatternGoesOnIfASplitHasANewAlias(int otherAliases) throws Exception {
        try (var job = new JobAtSwitches(folder, 2, Kind.DELETION)) {
            job.shop.addAliases(otherAliases);
            job.start("items*", true);
            job.stepUntil(job::hasDoneAThird);
            job.shop.branchOff("items-trial");
            job.loseRunner(true);
            assertThat(job.finishAndJudge().path("deleted").asInt()).isEqualTo(JobAtSwitches.DOCUMENTS);
        }
    }

    @Test
    void aJobOnAPatternStopsIfItsAliasIsMovedToASplit() throws Exception {
        try (var job = deletionAtAThird("items*")) {
            job.shop.branchOff("items-trial");
            job.shop.moveAliasTo("items-2");
            job.unthrottle();
            job.stepUntil(() -> job.response().isPresent());
            job.moveAlias(0);
            assertStops(job);
        }
    }

    private JobAtSwitches overtakenDeletion(boolean hasTask) throws Exception {
        var job = new JobAtSwitches(folder, 2, Kind.DELETION);
        job.shop.beginRebuild(3);
        job.start("items", hasTask);
        while (!job.awaitStep()) Thread.onSpinWait();
        job.rebuild(3, true);
        return job;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionThatASwitchOvertakesTakesAllItsMatches(boolean hasTask) throws Exception {
        try (var job = overtakenDeletion(hasTask)) {
            assertThat(job.finishAndJudge().path("deleted").asInt()).isEqualTo(JobAtSwitches.DOCUMENTS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobOnAPatternStopsOnceItsAliasLeadsWhereItCannotFollow(boolean switches) throws Exception {
        try (var job = deletionAtAThird("items*")) {
            job.loseRunner(true);
            job.rebuild(1, switches);
            if (switches) job.closeIndex();
            assertStops(job);
        }
    }

    @Test
    void aJobFollowsARebuildThatBeganBeforeTheLevelWasRaised() throws Exception {
        try (var job = deletionAtAThird("items")) {
            job.shop.beginRebuildAsLevelOneDid(3);
            job.rebuild(3, true);
            assertThat(job.finishAndJudge().path("deleted").asInt()).isEqualTo(JobAtSwitches.DOCUMENTS);
        }
    }

    private static int deletedIfTheOldIndexIsEmptiedAfterASwitch(JobAtSwitches job) throws Exception {
        job.rebuild(3, true);
        IntStream.range(0, JobAtSwitches.DOCUMENTS).forEach(id -> job.deleteIn("items-1", id));
        return job.finishAndJudge().path("deleted").asInt();
    }

    @Test
    void writesToTheOldIndexAfterASwitchAreNoConflicts() throws Exception {
        try (var job = deletionAtAThird("items")) {
            assertThat(deletedIfTheOldIndexIsEmptiedAfterASwitch(job)).isEqualTo(JobAtSwitches.DOCUMENTS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAreWritesToAnIndexBetweenTwoSwitches(boolean hasTask) throws Exception {
        try (var job = overtakenDeletion(hasTask)) {
            job.stepUntil(job::hasChosen);
            job.rebuild(1, true);
            IntStream.range(0, JobAtSwitches.DOCUMENTS).forEach(id -> job.changeInOthers(id, id % 2 == 0));
            assertThat(job.finishAndJudge().path("deleted").asInt()).isEqualTo(JobAtSwitches.DOCUMENTS);
        }
    }

    /** Its copy has the version that was chosen, so that cannot stand in for the old index. */
    @Test
    void whatIsSentAgainBeforeASwitchStaysThoughTheOldIndexLosesIt() throws Exception {
        try (var job = deletionAtAThird("items")) {
            IntStream.range(0, JobAtSwitches.DOCUMENTS).filter(job::isUntreated).forEach(job::resend);
            assertThat(deletedIfTheOldIndexIsEmptiedAfterASwitch(job)).isEqualTo(JobAtSwitches.DOCUMENTS / 3);
        }
    }

    @Test
    void writesToTheOldIndexAfterASwitchDoNotPassForAJobsOwn() throws Exception {
        try (var job = deletionAtAThird("items")) {
            IntStream.range(0, JobAtSwitches.DOCUMENTS).forEach(job::resend);
            assertThat(deletedIfTheOldIndexIsEmptiedAfterASwitch(job)).isEqualTo(JobAtSwitches.DOCUMENTS / 3);
        }
    }

    @Test
    void aReindexStopsAtATargetThatMissedARoundWhichWasUnderWayAtTheSwitch() throws Exception {
        try (var job = new JobAtSwitches(folder, 1, Kind.COPY_INTO_ALIAS)) {
            job.start("items", true);
            job.stepUntilItWouldWrite();
            job.rebuild(2, true);
            job.moveAlias(0);
            job.stepUntil(job::hasDoneAThird);
            job.moveAlias(1);
            assertStops(job);
        }
    }

    @Test
    void aPausedRunnerWritesNothingOnceItsJobHasEndedByDamage() throws Exception {
        try (var job = new JobAtSwitches(folder, 2, Kind.DELETION)) {
            job.start("items", true);
            job.stepUntilItWouldWrite();
            job.endByDamage();
            job.wakeRunners();
            while (job.step()) Thread.onSpinWait();
            assertThat(IntStream.range(0, JobAtSwitches.DOCUMENTS)).allMatch(job::isUntreated);
        }
    }

    @ParameterizedTest
    @CsvSource({"UPDATE, items-*", "DELETION, items-*", "DELETION, 'items-1,items*'"})
    void aJobThatWouldLeaveTheTargetBehindIsRefusedDuringARebuild(Kind kind, String names) throws Exception {
        try (var job = new JobAtSwitches(folder, 2, kind)) {
            job.shop.beginRebuild(3);
            job.start(names, false);
            assertThatThrownBy(job::finishAndJudge)
                    .rootCause()
                    .hasMessageContaining("[items-2]")
                    .isInstanceOfSatisfying(
                            SluiceException.class, e -> assertThat(e.status()).isEqualTo(403));
            assertThat(IntStream.range(0, JobAtSwitches.DOCUMENTS)).allMatch(job::isUntreated);
        }
    }

    @Test
    void suchAJobStopsAtTheSwitchIfItBeganBeforeTheRebuild() throws Exception {
        try (var job = deletionAtAThird("items-*")) {
            job.rebuild(3, true);
            assertLeftTheTargetBehind(job);
        }
    }

    @Test
    void soItDoesIfTheRebuildBeganAtFeatureLevelOne() throws Exception {
        try (var job = deletionAtAThird("items-*")) {
            job.shop.beginRebuildAsLevelOneDid(3);
            job.rebuild(3, true);
            assertLeftTheTargetBehind(job);
        }
    }

    @ParameterizedTest
    @CsvSource({"UPDATE, false", "UPDATE, true", "DELETION, false", "DELETION, true"})
    void andIfItsLastWritesWereOnTheirWay(Kind kind, boolean hasTask) throws Exception {
        try (var job = new JobAtSwitches(folder, 1, kind)) {
            job.start("items-*", hasTask);
            if (hasTask) job.stepUntil(job::hasDoneAThird);
            job.unthrottle();
            job.stepUntilItWouldWrite();
            job.rebuild(3, true);
            assertLeftTheTargetBehind(job);
        }
    }

    private static void assertLeftTheTargetBehind(JobAtSwitches job) throws InterruptedException {
        job.unthrottle();
        job.stepUntil(() -> job.response().isPresent());
        assertThat(IntStream.range(0, JobAtSwitches.DOCUMENTS)).anyMatch(job::isUntreated);
        assertThat(job.response().orElseThrow().at("/failures/0/cause").toString())
                .contains("alias_changed_exception", "[items-2]");
    }
}
