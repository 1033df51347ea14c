package io.sluice.check.judge;

import static io.sluice.check.judge.Story.NODE;
import static io.sluice.check.judge.Story.WITH_FIRST;
import static io.sluice.check.judge.Story.at;
import static io.sluice.check.judge.Story.call;
import static io.sluice.check.judge.Story.change;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.AliasRead;
import io.sluice.check.history.Event.Attempt;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Reading;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.Step;
import io.sluice.id.CheckpointId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The rules about mappings, aliases, deleted indices and service, each broken and kept. */
final class IndexChangesTest {
    private static final Step STEP_AT_10 = new Step(call(10, 200, ""), "index", 0, true);
    private static final int WHOLE = AliasRead.DOCUMENTS;

    @Test
    void aRefusalThatLeavesItsMark() {
        assertThat(broken(write(5, 429), shows(0))).containsExactly(Rule.REFUSED_CHANGES_NOTHING);
        assertThat(broken(write(5, 503), shows(0))).isEmpty();
    }

    @Test
    void anAcknowledgedMarkThatIsMissing() {
        Reading empty = new Reading(call(50, 200, ""), "index", at(20), Map.of());
        assertThat(broken(write(5, 200), empty)).containsExactly(Rule.ACKNOWLEDGED_STAYS);
        assertThat(broken(write(25, 200), empty)).isEmpty();
    }

    @Test
    void aWriteIsIndexedByTheRulesOfItsTime() {
        assertThat(broken(write(5, 200), STEP_AT_10, shows(0))).isEmpty();
        assertThat(broken(write(5, 200), STEP_AT_10, shows(1))).containsExactly(Rule.INDEXED_BY_ITS_OWN_RULES);
        assertThat(broken(write(15, 200), STEP_AT_10, shows(1))).isEmpty();
        assertThat(broken(write(15, 200), STEP_AT_10, shows(0))).containsExactly(Rule.INDEXED_BY_ITS_OWN_RULES);
    }

    @Test
    void aWriteThatRacesAStepGoesEitherWayButStaysSo() {
        assertThat(broken(write(10, 200), STEP_AT_10, shows(0))).isEmpty();
        assertThat(broken(write(10, 200), STEP_AT_10, shows(1))).isEmpty();
        assertThat(broken(write(10, 200), STEP_AT_10, shows(0), shows(1)))
                .containsExactly(Rule.INDEXED_BY_ITS_OWN_RULES);
    }

    @Test
    void anAliasShowsOneWholeGenerationOfItsTime() {
        assertThat(readsAlias(10, 200, Map.of(0, WHOLE))).isEmpty();
        assertThat(readsAlias(10, 200, Map.of(1, WHOLE))).isEmpty();
        assertThat(readsAlias(10, 503, Map.of())).isEmpty();
        for (Set<Rule> broken : List.of(
                readsAlias(10, 200, Map.of(0, WHOLE, 1, WHOLE)),
                readsAlias(10, 200, Map.of(1, WHOLE - 1)),
                readsAlias(10, 200, Map.of()),
                readsAlias(10, 404, Map.of()),
                readsAlias(5, 200, Map.of(1, WHOLE)),
                readsAlias(15, 200, Map.of(0, WHOLE)))) assertThat(broken).containsExactly(Rule.ONE_GENERATION);
    }

    @Test
    void aGetByAnAliasOutlastsTheRemovalOfItsIndex() {
        Step first = new Step(call(1, 200, ""), "alias", 0, true);
        assertThat(broken(first, new AliasRead(call(10, 200, ""), "alias", 1, Map.of(0, 1))))
                .isEmpty();
        assertThat(broken(first, new AliasRead(call(10, 404, ""), "alias", 1, Map.of())))
                .containsExactly(Rule.ONE_GENERATION);
    }

    @Test
    void aSellerFindsEachOfItsItemsOnceThroughAnAlias() {
        BiFunction<Boolean, List<String>, Set<Rule>> finding = (byToken, found) ->
                broken(new Event.ReadBack(call(5, 200, ""), "index", byToken, List.of("a", "b"), found));
        assertThat(finding.apply(true, List.of("b", "a"))).isEmpty();
        assertThat(finding.apply(true, List.of("a"))).containsExactly(Rule.TOKEN_IS_HONOURED);
        assertThat(finding.apply(false, List.of())).containsExactly(Rule.REFRESH_IS_VISIBLE);
        assertThat(finding.apply(false, List.of("a", "b", "a"))).containsExactly(Rule.ONE_GENERATION);
    }

    @Test
    void aJobThatASwitchStrandsOrRepeatsOrMiscounts() {
        BiFunction<Integer, Map<Integer, Integer>, Set<Rule>> ending = (counted, byTimesWritten) ->
                broken(new Event.EndedJob(call(5, 200, ""), "task", 10, false, counted, 0, byTimesWritten));
        assertThat(ending.apply(10, Map.of(1, 10))).isEmpty();
        for (Set<Rule> broken : List.of(
                ending.apply(4, Map.of(1, 4)),
                ending.apply(10, Map.of(1, 4)),
                ending.apply(10, Map.of(1, 6, 2, 4)),
                ending.apply(14, Map.of(1, 10)))) assertThat(broken).containsExactly(Rule.JOB_APPLIED_ONCE);
    }

    @Test
    void anAcknowledgedChangeBindsEveryNodeAtOnceAndAnotherAfterThirtySeconds() {
        Call elsewhere = new Call("node-2", at(10), at(11), 200, "");
        Step acknowledged = new Step(elsewhere, "index", 0, true);
        Step stored = new Step(elsewhere, "index", 0, false);
        assertThat(broken(write(11.1, 200), acknowledged, shows(0))).containsExactly(Rule.INDEXED_BY_ITS_OWN_RULES);
        assertThat(broken(write(40, 200), stored, shows(0))).isEmpty();
        assertThat(broken(write(42, 200), stored, shows(0))).containsExactly(Rule.INDEXED_BY_ITS_OWN_RULES);

        Reading without = new Reading(call(12, 200, ""), Attempt.CATALOG, at(12 - 30), Map.of());
        assertThat(broken(new Attempt(elsewhere, Attempt.CATALOG, "field", false), without))
                .isEmpty();
        assertThat(broken(new Attempt(elsewhere, Attempt.CATALOG, "field", true), without))
                .containsExactly(Rule.ACKNOWLEDGED_STAYS);
    }

    @Test
    void aWriteThatReachesTheLogAfterAClose() {
        BiFunction<Double, String, Set<Rule>> closing = (start, uuid) -> new Story()
                .acknowledge(5, change("second", Action.INDEX), "updated", new Revision(1, 1, 2))
                .add(new Event.Barrier(call(start, 200, ""), "close", uuid))
                .broken();
        assertThat(closing.apply(4.6, "uuid")).isEmpty();
        assertThat(closing.apply(4.4, "uuid")).containsExactly(Rule.NOTHING_PASSES_A_BARRIER);
        assertThat(closing.apply(4.4, "other")).isEmpty();
    }

    @Test
    void aDeletionByQueryTakesItsMatchesAndNothingElse() {
        assertThat(purge(200, 2, Map.of(), "other")).isEmpty();
        assertThat(purge(200, 1, Map.of("b", true), "b", "other")).isEmpty();
        assertThat(purge(200, 2, Map.of("b", false), "other")).isEmpty();
        assertThat(purge(503, 0, Map.of(), "b", "other")).isEmpty();
        for (Set<Rule> broken : List.of(
                purge(200, 2, Map.of()),
                purge(503, 0, Map.of(), "a", "b"),
                purge(200, 2, Map.of(), "b", "other"),
                purge(200, 1, Map.of(), "other"),
                purge(200, 3, Map.of(), "other"),
                purge(200, 2, Map.of("b", true), "other"),
                purge(429, 0, Map.of(), "b", "other"))) assertThat(broken).containsExactly(Rule.DELETES_ITS_MATCHES);
    }

    @Test
    void aDeletedIndexIsFencedAndThenMayLoseItsObjects() {
        assertThat(broken(new Event.Forbidden(call(5, 201, ""), Event.Ban.DELETED_INDEX, "index")))
                .containsExactly(Rule.DELETED_TAKES_NO_WRITE);
        assertThat(new Story().own(6, 2, "", CheckpointId.NONE).broken()).containsExactly(Rule.FENCED_BEFORE_TAKEOVER);
        Story deleted = new Story().failOver(5).own(6, 3, "", CheckpointId.NONE);
        assertThat(deleted.delete(7, Story.pack(WITH_FIRST)).broken()).isEmpty();
        assertThat(deleted.own(8, 4, "w3", WITH_FIRST).broken()).containsExactly(Rule.FENCED_BEFORE_TAKEOVER);
    }

    @Test
    void aListOfBorrowedObjectsStaysButAProbeThatIsNamedAfterOneMayGo() {
        Function<String, Set<Rule>> deleting =
                key -> new Story().add(new Event.Put(at(5), key)).delete(6, key).broken();
        assertThat(deleting.apply("shards/uuid.0/borrowed")).containsExactly(Rule.SEALS_ARE_FINAL);
        assertThat(deleting.apply("probes/1/shards/uuid.0/borrowed")).isEmpty();
    }

    @Test
    void aPlannedStopFailsOnlyTheStoppedNodesClients() {
        Function<String, Set<Rule>> stopping = node -> new Story()
                .fail(6, change("second", Action.INDEX), 503, Story.IN_DOUBT)
                .add(new Event.PlannedStop(node, at(5), at(10)))
                .broken();
        assertThat(stopping.apply(NODE)).isEmpty();
        assertThat(stopping.apply("node-2")).containsExactly(Rule.PLANNED_STOP_FAILS_NOTHING);
    }

    @Test
    void writesMustResumeWhileTheirNodeIsStillLame() {
        Story story =
                new Story().add(new Event.Lame(NODE, at(5), at(40))).fail(25, change("refused", Action.INDEX), 429, "");
        assertThat(story.broken()).containsExactly(Rule.WRITES_LEAVE_A_LAME_NODE);
        story.acknowledge(30, change("second", Action.INDEX), "updated", new Revision(1, 1, 2));
        assertThat(story.broken()).isEmpty();
    }

    private static Set<Rule> readsAlias(double start, int status, Map<Integer, Integer> documents) {
        return broken(
                new Step(call(1, 200, ""), "alias", 0, true),
                new Step(call(10, 200, ""), "alias", 1, true),
                new AliasRead(call(start, status, ""), "alias", WHOLE, documents));
    }

    /** Of "a", "b" and "other", the first two match. */
    private static Set<Rule> purge(int status, long deleted, Map<String, Boolean> rewritten, String... left) {
        return broken(new Event.Purge(
                call(5, status, ""),
                "index",
                deleted,
                Set.of("a", "b", "other"),
                Set.of("a", "b"),
                rewritten,
                Set.of(left)));
    }

    private static Attempt write(double start, int status) {
        return new Attempt(call(start, status, ""), "index", "id");
    }

    private static Reading shows(int steps) {
        return new Reading(call(50, 200, ""), "index", 0, Map.of("id", steps));
    }

    private static Set<Rule> broken(Event... events) {
        return Judge.judge(List.of(events), new Limits(0, 0)).broken();
    }
}
