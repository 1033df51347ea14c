package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Keys;
import io.sluice.json.Json;
import io.sluice.write.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code -Dsim.first=S -Dsim.count=N} runs N schedules from seed S, on all cores. */
final class RegionSimulationTest {
    private static final long COUNT = Long.getLong("sim.count", 6);

    @TempDir
    Path directory;

    @Test
    void aSwitchThereAndBackLosesNothingUnderFaults() {
        underFaults(sim -> {
            sim.promote(sim.west, false);
            sim.runFor(5_000);
            sim.follow(sim.east, false);
            sim.beginFaults();
            sim.runFor(5_000);
            sim.promote(sim.east, false);
            sim.follow(sim.west, false);
        });
    }

    @Test
    void aForcedPromotionKeepsAPrefixAndTheOldLeaderFollowsIt() {
        underFaults(sim -> {
            sim.west.cutLink(sim.world.pick(List.of(0L, 20_000L)));
            sim.runFor(sim.world.random().nextLong(3_000));
            sim.promote(sim.west, true);
            sim.runFor(8_000);
            sim.heal();
            sim.await("the fence", () -> sim.east.role() == Region.Role.FENCED);
            assertThat(sim.start(sim.east, false).state()).isNotEqualTo(Future.State.SUCCESS);
            assertThat(sim.east.role()).isEqualTo(Region.Role.FENCED);
            sim.follow(sim.east, true);
        });
    }

    private void underFaults(Consumer<RegionSimulation> story) {
        forEachSeed(sim -> {
            sim.runFor(3_000);
            sim.follow(sim.west, false);
            sim.await("the first load", () -> sim.anyAnswers(sim.west));
            sim.beginFaults();
            sim.runFor(20_000);
            story.accept(sim);
            sim.settle();
            assertThat(sim.history.answersChecked).isGreaterThan(10);
        });
    }

    private void forEachSeed(Consumer<RegionSimulation> story) {
        forEachSeed(seed -> seed % 3 == 0 ? 4_000 : 1_000, story);
    }

    private void forEachSeed(LongUnaryOperator refreshMillis, Consumer<RegionSimulation> story) {
        Seeds.of(COUNT).forEach(seed -> {
            try (RegionSimulation sim =
                    new RegionSimulation(seed, directory.resolve("" + seed), refreshMillis.applyAsLong(seed))) {
                story.accept(sim);
            } catch (AssertionError | RuntimeException | IOException e) {
                throw new AssertionError("replay with -Dsim.count=1 -Dsim.first=" + seed + ": " + e, e);
            }
        });
    }

    @Test
    void aPlannedSwitchNeedsNoneOfTheLeadersNodesAndTakesTheirLog() throws IOException {
        try (RegionSimulation sim = following(-1)) {
            sim.east.nodes.forEach(node -> node.fibers().pause(25_000, false));
            assertThat(sim.promote(sim.west, false)).isLessThan(10_000);
            sim.runFor(30_000);
            assertThat(sim.anyAnswers(sim.east)).isFalse();
            sim.follow(sim.east, false);
            sim.settle();
        }
    }

    @Test
    void aFollowerThatIsPromotedAtOnceLeavesNoOldCopyThatClaimsToBeCurrent() {
        forEachSeed(sim -> {
            promoteBeforeThePinIsRead(sim, false);
            sim.setLoad(0.5);
            sim.runFor(12_000);
            assertThat(sim.anyAnswers(sim.east)).isFalse();
        });
    }

    @Test
    void anOldLeaderThatNeverHeardOfItsFollowerAnswersNoGet() {
        forEachSeed(sim -> {
            promoteBeforeThePinIsRead(sim, true);
            assertThat(sim.get(sim.east)).isInstanceOf(Outcome.Failed.class);
        });
    }

    /** The pin is new, or was withdrawn during a pause. Writes would make the leader's nodes read their catalog. */
    private static void promoteBeforeThePinIsRead(RegionSimulation sim, boolean readsFail) {
        sim.runFor(5_000);
        sim.setLoad(0);
        boolean resumes = sim.world.chance(0.5);
        if (resumes) {
            sim.follow(sim.west, false);
            sim.ask(sim.west, run -> run.regions.pause(SimRegion.INDEX, RegionSimulation.terms(run)));
        }
        sim.runFor(5_000);
        sim.east.running().forEach(run -> run.catalog.refresh());
        sim.runFor(200);
        if (readsFail) sim.east.nodes.forEach(node -> node.storeFaults().refused = Keys.CATALOG::equals);
        if (resumes) sim.ask(sim.west, run -> run.regions.resume(SimRegion.INDEX, RegionSimulation.terms(run)));
        else sim.follow(sim.west, false);
        assertThat(sim.promote(sim.west, false)).isLessThan(10_000);
    }

    @Test
    void aForcedPromotionKeepsWritesThatNoCheckpointHas() throws IOException {
        try (RegionSimulation sim = following(-1)) {
            long cutAt = sim.world.now();
            sim.west.cutLink(60_000);
            sim.runFor(5_000);
            assertThat(sim.ask(
                            sim.west, run -> run.regions.promote(SimRegion.INDEX, false, RegionSimulation.terms(run))))
                    .isCompletedExceptionally();
            assertThat(sim.west.role()).isEqualTo(Region.Role.FOLLOWING);
            assertThat(sim.promote(sim.west, true)).isLessThan(5_000);
            assertThat(sim.west
                            .stored()
                            .indices()
                            .get(SimRegion.INDEX)
                            .region()
                            .promotion()
                            .completeAtMillis())
                    .isBetween(cutAt - 1_500, cutAt);
        }
    }

    @Test
    void aBusyLeadersLogIsPassedOverAndAForcedPromotionStillSaysWhatItHas() {
        forEachSeed(_ -> 1_000, sim -> {
            sim.setLoad(1);
            sim.follow(sim.west, false);
            sim.runFor(8_000);
            List<String> asked = new ArrayList<>();
            sim.west.nodes.forEach(node -> node.linkFaults.refused = key -> !asked.add(key));
            sim.runFor(10_000 + sim.world.random().nextLong(1_000));
            assertThat(asked.stream().filter(key -> key.contains("/log/")).count())
                    .isLessThan(2
                            * asked.stream()
                                    .filter(key -> key.contains("/packs/"))
                                    .count());
            long cutAt = sim.world.now();
            sim.west.cutLink(60_000);
            sim.runFor(4_000);
            sim.promote(sim.west, true);
            assertThat(sim.west.promotion().completeAtMillis()).isBetween(cutAt - 3_000, cutAt);
        });
    }

    @Test
    void aFollowerThatIsAwayRefusesAndLeavesNoPinAndThenCatchesUp() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            assertThat(sim.east.stored().extensions().pins()).hasSize(1);
            sim.west.cutLink(100_000);
            sim.runFor(11_000);
            assertThat(sim.anyAnswers(sim.west)).isFalse();
            sim.runFor(60_000);
            assertThat(sim.east.stored().extensions().pins()).isEmpty();
            sim.settle();
            sim.ask(sim.west, run -> run.regions.pause(SimRegion.INDEX, RegionSimulation.terms(run)))
                    .join();
            sim.runFor(11_000);
            assertThat(sim.anyAnswers(sim.west)).isFalse();
            for (LuceneNode.Run run : sim.west.running())
                assertThat(run.replication.copies()).allMatch(NodeStatus.CopyStatus::serving);
            sim.ask(sim.west, run -> run.regions.resume(SimRegion.INDEX, RegionSimulation.terms(run)))
                    .join();
            sim.settle();
            sim.runFor(60_000);
            for (SimRegion region : List.of(sim.east, sim.west))
                assertThat(region.keys("/packs/")).as(region.name).isEmpty();
        }
    }

    @Test
    void aPatternFollowsNewIndicesAndTheirAliasesAndNobodyElseChangesThem() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            sim.ask(sim.west, run -> run.regions.addPattern("all", "it*", RegionSimulation.terms(run)))
                    .join();
            ObjectNode alias = Json.object().set("shop", Json.object());
            sim.ask(
                            sim.east,
                            run -> run.catalog.update(catalog -> catalog.with(
                                            CatalogClients.index("items2", 1, 1_000, "{}")
                                                    .withAliases(alias))
                                    .with(CatalogClients.index("other", 1, 1_000, "{}"))
                                    .with(catalog.scripts().with("boost", "1"))
                                    .with(catalog.extensions()
                                            .attaching(List.of(Attachment.of("model", "m", new byte[] {7}))))))
                    .join();
            sim.runFor(4_000);
            Catalog followed = sim.west.stored();
            assertThat(followed.indices()).containsOnlyKeys("items", "items2");
            assertThat(followed.byAlias("shop")).hasSize(1);
            assertThat(followed.scripts().source("boost")).isEqualTo("1");
            assertThat(followed.extensions().attachment("model", "m")).isNotNull();
            assertThat(sim.ask(
                            sim.west,
                            run -> run.catalog.update(catalog ->
                                    catalog.with(catalog.indices().get("items").withAliases(alias)))))
                    .isCompletedExceptionally();
        }
    }

    @Test
    void regionsThatFollowEachOtherKeepTheLastChangeOfAScript() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            sim.setLoad(0);
            sim.ask(sim.east, run -> run.regions.addPattern("none", "none", RegionSimulation.terms(run)))
                    .join();
            for (SimRegion author : List.of(sim.east, sim.west, sim.east)) {
                for (int change = 0; change < 30; change++) {
                    String source = author.name + sim.world.random().nextInt(3);
                    sim.ask(
                                    author,
                                    run -> run.catalog.update(catalog ->
                                            catalog.with(catalog.scripts().with("boost", source))))
                            .join();
                    sim.runFor(sim.world.random().nextLong(2_500));
                    assertThat(author.stored().scripts().source("boost")).isEqualTo(source);
                }
                sim.runFor(4_000);
                assertThat(sim.west.stored().scripts())
                        .isEqualTo(sim.east.stored().scripts());
            }
        }
    }

    @Test
    void aPausedFollowerGivesUpAnAliasThatHasMoved() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            ObjectNode alias = Json.object().set("shop", Json.object());
            sim.ask(sim.west, run -> run.regions.addPattern("all", "it*", RegionSimulation.terms(run)))
                    .join();
            sim.ask(
                            sim.east,
                            run -> run.catalog.update(catalog ->
                                    catalog.with(catalog.indices().get("items").withAliases(alias))))
                    .join();
            sim.runFor(3_000);
            sim.ask(sim.west, run -> run.regions.pause(SimRegion.INDEX, RegionSimulation.terms(run)))
                    .join();
            sim.ask(
                            sim.east,
                            run -> run.catalog.update(catalog -> catalog.with(
                                            catalog.indices().get("items").withAliases(Json.object()))
                                    .with(CatalogClients.index("items2", 1, 1_000, "{}")
                                            .withAliases(alias))))
                    .join();
            sim.runFor(4_000);
            assertThat(sim.west.stored().byAlias("shop"))
                    .singleElement()
                    .extracting(IndexMetadata::name)
                    .isEqualTo("items2");
        }
    }

    private RegionSimulation following(long refreshMillis) {
        RegionSimulation sim = new RegionSimulation(1, directory, refreshMillis);
        sim.follow(sim.west, false);
        sim.await("the first load", () -> sim.anyAnswers(sim.west));
        sim.runFor(8_000);
        return sim;
    }
}
