package io.sluice.job.byquery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.access.Scope;
import io.sluice.binary.Decoder;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.indices.IndexExpression;
import io.sluice.json.Json;
import io.sluice.schema.Records;
import io.sluice.write.LastCopies;
import io.sluice.write.Lineage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a job goes on, if its alias has moved more than once since it last looked. An index's uuid is its name. */
final class SwitchesInARowTest {
    private Catalog catalog = new Catalog("cluster", 1, new TreeMap<>(), List.of()).with(aliased(index("items-1")));

    private static IndexMetadata index(String name) {
        return new IndexMetadata(name, name, 0, 1, 0, 1000, Json.object(), Json.object(), 1, Json.object());
    }

    private static IndexMetadata aliased(IndexMetadata index) {
        return index.withAliases(Json.object().set("items", Json.object()));
    }

    private void rebuild(String source, String target) {
        catalog = catalog.with(Lineage.descend(catalog.byUuid(source), index(target)));
    }

    private void moveAliasTo(String target) {
        catalog = catalog.with(catalog.writeIndexOf("items").withAliases(Json.object()))
                .with(aliased(catalog.byUuid(target)));
    }

    private void switchTwice() {
        rebuild("items-1", "items-2");
        rebuild("items-2", "items-3");
        moveAliasTo("items-3");
    }

    private static JobProgress reindexIntoTheAlias() {
        JobProgress progress = new JobProgress();
        progress.destinations.uuids.put("items", "items-1");
        return progress;
    }

    private static MatchIndices jobOnAPattern(Map<String, String> heirs) {
        return jobOn("items*", heirs);
    }

    private static MatchIndices jobOn(String pattern, Map<String, String> heirs) {
        var order = new QueryOrder(
                QueryOrder.Verb.DELETE,
                IndexExpression.of(List.of(pattern), Scope.ALL),
                List.of(),
                "{}",
                null,
                9,
                false,
                false,
                9,
                0,
                0,
                null);
        var source = new MatchSource("items-1", index("items-1").shard(0), null, List.of(), null);
        return new MatchIndices(order, List.of(source), heirs);
    }

    @Test
    void aJobOnAPatternStopsIfItsAliasIsMovedBack() {
        switchTwice();
        MatchIndices places = jobOnAPattern(Map.of("items-1", "items-3"));
        assertThat(places.targetsIn(catalog)).hasSize(3);
        for (String earlier : List.of("items-2", "items-1")) {
            moveAliasTo(earlier);
            assertThatThrownBy(() -> places.targetsIn(catalog)).hasMessageContaining("no longer stands for");
        }
    }

    @Test
    void aJobOnAPatternGoesOnIfItsAliasRollsOverToAnEmptyIndex() {
        catalog = catalog.with(index("items-2"));
        moveAliasTo("items-2");
        assertThat(jobOnAPattern(Map.of()).targetsIn(catalog)).hasSize(2);
    }

    @Test
    void aJobOnAPatternFollowsAFilteredAliasToANameThatItDoesNotMatch() {
        rebuild("items-1", "other");
        moveAliasTo("other");
        var aliases = Json.object();
        aliases.withObject("/items/filter/match_all");
        catalog = catalog.with(catalog.byUuid("other").withAliases(aliases));
        MatchIndices places = jobOnAPattern(jobOnAPattern(Map.of()).newSuccessorsIn(catalog));
        assertThat(places.among(places.targetsIn(catalog), places.sources().getFirst())
                        .index()
                        .name())
                .isEqualTo("other");
    }

    @Test
    void aJobOnAPatternGoesToTheLastTarget() {
        MatchIndices places = jobOnAPattern(Map.of());
        switchTwice();
        assertThat(places.newSuccessorsIn(catalog)).isEqualTo(Map.of("items-1", "items-3"));
        assertThat(places.neededIn(catalog)).containsExactly("items-2", "items-1");
    }

    @Test
    void aJobFollowsNoSwitchFromBeforeItsStart() {
        switchTwice();
        catalog = catalog.with(new LastCopies(List.of(0L), List.of(0L), 5).notedIn(catalog.byUuid("items-2")))
                .with(new LastCopies(List.of(0L), List.of(0L), 9).notedIn(catalog.byUuid("items-3")));
        for (String target : List.of("items-2", "items-3")) {
            moveAliasTo(target);
            assertThat(storedJobBegunIn(5).newSuccessorsIn(catalog)).isEqualTo(Map.of("items-1", target));
            MatchIndices later = storedJobBegunIn(7);
            assertThat(later.newSuccessorsIn(catalog)).isEmpty();
            assertThatThrownBy(() -> later.targetsIn(catalog)).hasMessageContaining("no longer stands for");
        }
    }

    private static MatchIndices storedJobBegunIn(long catalogVersion) {
        MatchIndices job = jobOnAPattern(Map.of());
        Decoder in = Decoder.message(
                JobRoom.stored(job.order(), List.of(job.sources().getFirst().reachedIn(catalogVersion))));
        return new MatchIndices(Records.read(in, QueryOrder.class), MatchSource.readAll(in), Map.of());
    }

    @Test
    void aReindexWritesToTheLastTarget() {
        Destinations destinations = reindexIntoTheAlias().destinations;
        switchTwice();
        assertThat(destinations.follow(catalog)).isTrue();
        assertThat(destinations.uuids).containsEntry("items", "items-3");
    }

    @Test
    void noRunnerGoesToATargetThatMissedCopiesWhileItsSwitchWasUndone() {
        JobProgress progress = reindexIntoTheAlias();
        rebuild("items-1", "items-2");
        progress.destinations.follow(catalog);
        rebuild("items-2", "items-3");
        moveAliasTo("items-3");
        assertThat(JobProgress.decode(progress.encode()).destinations.follow(catalog))
                .isFalse();
    }

    @Test
    void aReindexDoesNotGoToTheTargetOfACancelledRebuild() {
        rebuild("items-1", "items-2");
        moveAliasTo("items-2");
        catalog = Rebuild.cancelled(catalog.with(Rebuild.begun(7, "items-1", "items-2", "{}")), 7);
        catalog = catalog.with(catalog.byUuid("items-2").withClosed(false));
        assertThat(reindexIntoTheAlias().destinations.follow(catalog)).isFalse();
    }

    @Test
    void aJobThatMatchesNoAliasStopsOnlyForATargetThatItsNamesReach() {
        MatchIndices places = jobOn("items-*", Map.of());
        catalog = catalog.with(index("offers"))
                .with(index("items-empty"))
                .with(Lineage.branch(catalog.byUuid("items-1"), index("items-split")));
        rebuild("offers", "items-offered");
        rebuild("items-1", "other");
        assertThat(places.targetsIn(catalog)).hasSize(4);

        rebuild("other", "items-3");
        assertThat(places.targetsIn(catalog.with(Rebuild.begun(7, "other", "items-3", "{}"))))
                .hasSize(5);
        for (Catalog switched : List.of(catalog, catalog.without(catalog.byUuid("other"))))
            assertThatThrownBy(() -> places.targetsIn(switched)).hasMessageContaining("[items-3]");
    }

    /** Bit n of the mask deletes {@code items-(n+1)}. The job looks after every switch, or after every second one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aJobGoesOnWhicheverOfTheIndicesThatItHasLeftAreDeleted(int switchesAtOnce) {
        catalog = catalog.with(index("items-apart"));
        MatchIndices job = jobOnAPattern(Map.of());
        var apart = new MatchSource("items-apart", index("items-apart").shard(0), null, List.of(), null);
        var places = new MatchIndices(job.order(), List.of(job.sources().getFirst(), apart), new TreeMap<>());
        for (int n = 1; n <= 4; n++) {
            rebuild("items-" + n, "items-" + (n + 1));
            moveAliasTo("items-" + (n + 1));
            if (n % switchesAtOnce == 0) places.goOver(places.newSuccessorsIn(catalog), catalog);
        }
        for (int mask = 0; mask < 16; mask++) {
            Catalog left = catalog;
            for (int n = 0; n < 4; n++) {
                if ((mask >> n & 1) == 1) left = left.without(left.byUuid("items-" + (n + 1)));
            }
            assertThat(places.among(places.targetsIn(left), places.sources().getFirst())
                            .index()
                            .name())
                    .isEqualTo("items-5");
        }
    }

    @Test
    void switchesAfterTheLastWriteThroughAnAliasLeaveNothingBehind() {
        switchTwice();
        assertThatCode(() -> jobOnAPattern(Map.of()).requireNoTargetLeftBehind(catalog))
                .doesNotThrowAnyException();
    }

    @Test
    void aJobGoesOnWhenAStrangerUnderItsPatternIsRebuiltAndDeleted() {
        catalog = catalog.with(index("items-fr-1"));
        rebuild("items-fr-1", "items-fr-2");
        rebuild("items-fr-2", "items-fr-3");
        catalog = catalog.without(catalog.byUuid("items-fr-1")).without(catalog.byUuid("items-fr-2"));
        assertThat(jobOn("items-*", Map.of()).targetsIn(catalog)).hasSize(2);
    }
}
