package io.sluice.check.judge;

import static io.sluice.check.judge.Story.EMPTY;
import static io.sluice.check.judge.Story.FIRST;
import static io.sluice.check.judge.Story.NODE;
import static io.sluice.check.judge.Story.PLAIN;
import static io.sluice.check.judge.Story.SHARD;
import static io.sluice.check.judge.Story.WITH_FIRST;
import static io.sluice.check.judge.Story.at;
import static io.sluice.check.judge.Story.call;
import static io.sluice.check.judge.Story.change;
import static io.sluice.check.judge.Story.doc;
import static io.sluice.check.judge.Story.pack;
import static io.sluice.check.judge.Story.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.CheckListing;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.Change;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Query;
import io.sluice.check.history.Event.Revision;
import io.sluice.id.CheckpointId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each rule on a history that breaks it, and where the line is fine, on its sound neighbour. */
final class JudgeTest {
    private static final CheckpointId THIRD = new CheckpointId(1, 3);
    private static final CheckpointId NEXT_TERM = new CheckpointId(2, 1);
    private static final Change SECOND = change("second", Action.INDEX);
    private static final Revision SECOND_AT = new Revision(1, 1, 2);
    private static final Query ANY_AGE = query(300_000, Map.of());

    @Test
    void aHistoryWithNothingToJudgeIsNoPass() {
        assertThat(Judge.judge(List.of(), new Limits(0, 0)).result()).isEqualTo(Verdict.Result.INCOMPLETE);
        assertThat(new Story().verdict(Duration.ZERO).result()).isEqualTo(Verdict.Result.INCOMPLETE);
    }

    @Test
    void aSoundFailoverBreaksNothing() {
        Story story = new Story()
                .search(5, WITH_FIRST, 0, FIRST)
                .failOver(6)
                .publish(7, "w2", NEXT_TERM, 0)
                .acknowledge(8, SECOND, "updated", new Revision(1, 2, 2));
        assertThat(story.search(9, NEXT_TERM, 0, FIRST).broken()).isEmpty();
    }

    @Test
    void aWriteLostInAFailover() {
        Story story = withSecond().failOver(7).publish(8, "w2", NEXT_TERM, 0);
        assertThat(story.broken()).containsExactly(Rule.SUCCESSOR_HAS_ALL);
        story.acknowledge(9, change("third", Action.INDEX), "updated", new Revision(1, 2, 2));
        assertThat(story.broken()).contains(Rule.ONE_WRITE_PER_SEQ_NO);
    }

    @Test
    void aGetFromACopyGoesByTheRulesOfSearches() {
        Doc second = doc("second", 1, 2);
        assertThat(withSecond().add(copyGet(7, 0, -1, FIRST, -1)).broken()).isEmpty();
        assertThat(withSecond().add(copyGet(7, 0, -1, second, -1)).broken()).containsExactly(Rule.PUBLISHED_CHECKPOINT);
        assertThat(withSecond().add(copyGet(7, 0, 1, FIRST, -1)).broken()).containsExactly(Rule.TOKEN_IS_HONOURED);
        assertThat(withSecond().add(copyGet(7, 0, 0, null, -1)).broken()).containsExactly(Rule.TOKEN_IS_HONOURED);
        assertThat(withSecond().add(copyGet(30, 0, -1, FIRST, -1)).broken()).containsExactly(Rule.SHOWS_OVERDUE_WRITES);
        assertThat(withSecond().add(copyGet(30, 60_000, -1, FIRST, 25_000)).broken())
                .isEmpty();
        assertThat(withSecond().add(copyGet(30, 60_000, -1, FIRST, 5_000)).broken())
                .containsExactly(Rule.HONEST_AGE);
        Story refreshed = withSecond().add(new Event.Refresh(call(7, 200, ""), List.of(SHARD)));
        assertThat(refreshed.add(copyGet(9, 0, -1, FIRST, -1)).broken()).containsExactly(Rule.REFRESH_IS_VISIBLE);
    }

    private static Event.CopyGet copyGet(
            double start, long askedMillis, long token, @Nullable Doc doc, long saidMillis) {
        return new Event.CopyGet(
                call(start, doc == null ? 404 : 200, ""), SHARD, "a", askedMillis, token, doc, saidMillis);
    }

    @Test
    void aLookupThatMissesAnAcknowledgedWrite() {
        assertThat(new Story()
                        .add(new Event.Lookup(call(7, 200, ""), "2", List.of("2")))
                        .broken())
                .isEmpty();
        assertThat(new Story()
                        .add(new Event.Lookup(call(7, 200, ""), "2", List.of("1")))
                        .broken())
                .containsExactly(Rule.GET_SEES_LATEST);
    }

    @Test
    void aWriteAppliedTwice() {
        assertThat(withSecond().get(7, doc("second", 2, 3)).broken()).contains(Rule.APPLIED_ONCE);
    }

    @Test
    void aWriteAppliedTwiceWhoseFirstTimeNobodySaw() {
        Story story = new Story().acknowledge(5, SECOND, "updated", new Revision(2, 1, 3));
        assertThat(story.broken()).contains(Rule.NO_UNEXPLAINED_SEQ_NO, Rule.FOLLOWS_PREDECESSOR);
        assertThat(story.fail(4, change("timed out", Action.INDEX), Event.NO_ANSWER, "")
                        .broken())
                .isEmpty();
    }

    @Test
    void onlyAWriteInDoubtMayAppearUnacknowledged() {
        assertThat(appearsAfter(Event.NO_ANSWER, "")).isEmpty();
        assertThat(appearsAfter(503, Story.IN_DOUBT)).isEmpty();
        assertThat(appearsAfter(503, "unavailable_shards_exception: it was not saved"))
                .containsExactly(Rule.ONLY_SENT_WRITES);
        assertThat(appearsAfter(429, "")).containsExactly(Rule.ONLY_SENT_WRITES);
        assertThat(appearsAfter(Event.NOT_SENT, "")).containsExactly(Rule.ONLY_SENT_WRITES);
    }

    @Test
    void aDamagedSource() {
        assertThat(new Story()
                        .get(5, new Doc("a", FIRST.revision(), "first", "first", "first", false))
                        .broken())
                .containsExactly(Rule.ONLY_SENT_WRITES);
    }

    @Test
    void aLaterWriteOrderedFirst() {
        Story story = new Story()
                .acknowledge(5, SECOND, "updated", new Revision(2, 1, 3))
                .acknowledge(7, change("third", Action.INDEX), "updated", SECOND_AT);
        assertThat(story.broken()).contains(Rule.REAL_TIME_ORDER);
    }

    @Test
    void aBulkAppliedOutOfOrder() {
        Story swapped = new Story()
                .acknowledge(5, change("third", Action.INDEX), "updated", new Revision(2, 1, 3))
                .acknowledge(5, SECOND, "updated", SECOND_AT);
        assertThat(swapped.broken()).containsExactly(Rule.BULK_ORDER);
        Story pastRefusal = new Story()
                .fail(5, change("refused", Action.INDEX), 429, "")
                .acknowledge(5, SECOND, "updated", SECOND_AT);
        assertThat(pastRefusal.broken()).containsExactly(Rule.BULK_ORDER);
    }

    @Test
    void aConditionIgnored() {
        assertThat(new Story()
                        .acknowledge(5, change("second", Action.CREATE), "updated", SECOND_AT)
                        .broken())
                .containsExactly(Rule.FOLLOWS_PREDECESSOR);
        Change stale = new Change(SHARD, "a", Action.INDEX, "third", 0, FIRST.revision());
        assertThat(withSecond()
                        .acknowledge(7, stale, "updated", new Revision(2, 1, 3))
                        .broken())
                .containsExactly(Rule.FOLLOWS_PREDECESSOR);
    }

    @Test
    void anUpdateOfAnOldSource() {
        Revision third = new Revision(2, 1, 3);
        Function<CheckListing, Set<Rule>> on = seen -> withSecond()
                .acknowledge(7, change(seen.stamp(), Action.UPDATE), "updated", third)
                .get(9, new Doc("a", third, seen.stamp(), seen.base(), seen.priced(), true))
                .broken();
        for (int stamp = 0; stamp < 10; stamp++) {
            CheckListing right = CheckListing.of("a", "second").updatedBy("" + stamp);
            assertThat(on.apply(right)).isEmpty();
            assertThat(on.apply(new CheckListing("a", right.stamp(), "first", right.priced())))
                    .containsExactly(Rule.FOLLOWS_PREDECESSOR);
            assertThat(on.apply(new CheckListing("a", right.stamp(), "second", "first")))
                    .containsExactly(Rule.FOLLOWS_PREDECESSOR);
        }
    }

    @Test
    void aDeleteMarkerLastsAMinute() {
        Function<Integer, Set<Rule>> revivedAt = time -> new Story()
                .acknowledge(
                        5,
                        new Change(SHARD, "a", Action.DELETE, "delete", 100, null),
                        "deleted",
                        new Revision(1, 1, 100))
                .publish(7, "w1", THIRD, 1)
                .acknowledge(
                        time, new Change(SHARD, "a", Action.INDEX, "late", 50, null), "created", new Revision(2, 1, 50))
                .broken();
        assertThat(revivedAt.apply(60)).containsExactly(Rule.FOLLOWS_PREDECESSOR);
        assertThat(revivedAt.apply(70)).isEmpty();
    }

    @Test
    void aConflictNeedsACause() {
        Change conditional = new Change(SHARD, "a", Action.INDEX, "third", 0, FIRST.revision());
        assertThat(new Story().fail(7, conditional, 409, "conflict").broken()).containsExactly(Rule.REFUSAL_HAS_CAUSE);
        assertThat(withSecond().fail(7, conditional, 409, "conflict").broken()).isEmpty();
        assertThat(withSecond().fail(3.5, conditional, 409, "conflict").broken())
                .containsExactly(Rule.REFUSAL_HAS_CAUSE);
    }

    @Test
    void aGetSeesWhatWasAcknowledgedBeforeIt() {
        assertThat(withSecond().get(5.5, FIRST).broken()).isEmpty();
        assertThat(withSecond().get(7, FIRST).broken()).containsExactly(Rule.GET_SEES_LATEST);
        assertThat(new Story().get(7, null).broken()).containsExactly(Rule.GET_SEES_LATEST);
        assertThat(new Story()
                        .fail(5, change("delete", Action.DELETE), Event.NO_ANSWER, "")
                        .get(7, null)
                        .broken())
                .isEmpty();
    }

    @Test
    void clocksMayDifferByTheTolerance() {
        Story story = withSecond().get(6.2, FIRST);
        assertThat(story.verdict(Duration.ofMillis(100)).broken()).containsExactly(Rule.GET_SEES_LATEST);
        assertThat(story.verdict(Duration.ofMillis(300)).broken()).isEmpty();
    }

    @Test
    void anAcknowledgmentBeforeTheLog() {
        Story story = new Story()
                .add(new Event.Write(call(5, 200, ""), SECOND, false, "updated", SECOND_AT))
                .publish(7, "w1", THIRD, 1);
        assertThat(story.broken()).containsExactly(Rule.DURABLE_BEFORE_ACK);
    }

    @Test
    void anIndexThatIsSaidNotToExist() {
        assertThat(new Story().fail(5, SECOND, 404, "index_not_found_exception").broken())
                .containsExactly(Rule.DOCUMENTED_STATUS);
    }

    @Test
    void anAnswerWithoutItsShardOrFromAnotherCopy() {
        assertThat(new Story()
                        .add(new Event.Search(call(5, 200, ""), at(5), PLAIN, List.of(), 0, 0, -1))
                        .broken())
                .containsExactly(Rule.WHOLE_ANSWER);
        Query pinned = new Query(List.of(SHARD), "node-2", true, 0, Map.of(), false);
        assertThat(new Story()
                        .search(call(5, 200, ""), pinned, WITH_FIRST, 0, 0, FIRST)
                        .broken())
                .containsExactly(Rule.WHOLE_ANSWER);
    }

    @Test
    void anAnswerThatIsNotItsCheckpoint() {
        Doc second = doc("second", 1, 2);
        assertThat(new Story().search(5, WITH_FIRST, 0).broken()).containsExactly(Rule.EXACT_STATE);
        assertThat(new Story().search(5, WITH_FIRST, 0, FIRST, FIRST).broken()).containsExactly(Rule.EXACT_STATE);
        assertThat(withSecond().search(7, WITH_FIRST, 0, second).broken()).containsExactly(Rule.EXACT_STATE);
        assertThat(withSecond()
                        .publish(7, "w1", THIRD, 1)
                        .search(8, THIRD, 1, FIRST)
                        .broken())
                .containsExactly(Rule.EXACT_STATE);
        assertThat(new Story()
                        .search(5, WITH_FIRST, 0, FIRST)
                        .search(7, WITH_FIRST, 0)
                        .broken())
                .containsExactly(Rule.EXACT_STATE);
    }

    @Test
    void aCheckpointThatIsNotPublishedYet() {
        assertThat(new Story().search(2.5, WITH_FIRST, 0, FIRST).broken()).containsExactly(Rule.PUBLISHED_CHECKPOINT);
        assertThat(new Story().search(5, THIRD, 0, FIRST).broken()).containsExactly(Rule.PUBLISHED_CHECKPOINT);
    }

    @Test
    void aCopyThatGoesBackward() {
        assertThat(new Story()
                        .search(5, WITH_FIRST, 0, FIRST)
                        .search(5.5, EMPTY, -1)
                        .broken())
                .isEmpty();
        assertThat(new Story()
                        .search(5, WITH_FIRST, 0, FIRST)
                        .search(7, EMPTY, -1)
                        .broken())
                .containsExactly(Rule.NEVER_BACKWARD);
    }

    @Test
    void aReplacedProcessMayAnswerOnlyASearchThatAcceptsAnOldView() {
        Function<Query, Set<Rule>> asking = query -> new Story()
                .add(new Event.Replaced(NODE, at(4), at(9)))
                .search(5, WITH_FIRST, 0, FIRST)
                .search(call(7, 200, ""), query, EMPTY, -1, 10_000)
                .broken();
        assertThat(asking.apply(ANY_AGE)).isEmpty();
        assertThat(asking.apply(PLAIN)).containsExactly(Rule.NEVER_BACKWARD);
    }

    @Test
    void aStaleCopyMustRefuseUnlessAsked() {
        assertThat(new Story().search(14, EMPTY, -1).broken()).isEmpty();
        assertThat(new Story().search(15, EMPTY, -1).broken()).contains(Rule.FRESH_ENOUGH);
        assertThat(new Story()
                        .search(call(15, 200, ""), ANY_AGE, EMPTY, -1, 12_000)
                        .broken())
                .isEmpty();
        assertThat(new Story()
                        .search(call(15, 200, ""), ANY_AGE, EMPTY, -1, 5_000)
                        .broken())
                .containsExactly(Rule.HONEST_AGE);
    }

    /** The second write is acknowledged at 6 s, and never published. */
    @Test
    void aCopyThatLacksAnOverdueWriteMustRefuseOrSayItsAge() {
        assertThat(withSecond().search(17, WITH_FIRST, 0, FIRST).broken()).isEmpty();
        assertThat(withSecond().search(17.1, WITH_FIRST, 0, FIRST).broken()).contains(Rule.SHOWS_OVERDUE_WRITES);
        Function<Long, Set<Rule>> claiming = ageMillis -> withSecond()
                .search(call(60, 200, ""), ANY_AGE, WITH_FIRST, 0, ageMillis, FIRST)
                .broken();
        assertThat(claiming.apply(53_000L)).isEmpty();
        assertThat(claiming.apply(52_900L)).containsExactly(Rule.HONEST_AGE);
    }

    @Test
    void aWokenNodeIsJudgedFromWhenItWoke() {
        Story story = new Story().search(new Call(NODE, at(5), at(31), 200, ""), PLAIN, EMPTY, -1, 10_000);
        assertThat(story.broken()).isEmpty();
        assertThat(story.add(new Event.Pause(NODE, at(4), at(30))).broken()).contains(Rule.FRESH_ENOUGH);
    }

    @Test
    void aWriteMayMissOnePublicationButNotTwo() {
        Story story = withSecond().publish(7, "w1", THIRD, 0);
        assertThat(story.broken()).isEmpty();
        assertThat(story.publish(8, "w1", new CheckpointId(1, 4), 0).broken()).containsExactly(Rule.PUBLISHED_IN_TURN);
    }

    @Test
    void aPrimaryThatCannotPublishMustRefuse() {
        BiFunction<Story, Double, Set<Rule>> writingAt = (story, time) -> story.acknowledge(
                        time, change("third", Action.INDEX), "updated", new Revision(2, 1, 3))
                .broken();
        assertThat(writingAt.apply(withSecond(), 17.0)).isEmpty();
        assertThat(writingAt.apply(withSecond(), 17.2)).containsExactly(Rule.STALLED_PRIMARY_REFUSES);
        assertThat(writingAt.apply(withSecond().publish(13, "w1", THIRD, 1), 20.0))
                .isEmpty();
        // Two shorter stalls in a row: the checkpoint between them was captured before the second write.
        assertThat(writingAt.apply(withSecond().publish(13, "w1", THIRD, 0), 20.0))
                .containsExactly(Rule.STALLED_PRIMARY_REFUSES);
    }

    @Test
    void aHealthyCopyStaysWithinThreeSeconds() {
        Event calm = new Event.Calm(at(2), at(20));
        assertThat(new Story().add(calm).search(7.4, EMPTY, -1).broken()).isEmpty();
        Function<List<Event>, Set<Rule>> lagging = circumstances -> {
            Story story = new Story().search(7.6, EMPTY, -1);
            circumstances.forEach(story::add);
            return story.broken();
        };
        for (List<Event> healthy : List.<List<Event>>of(
                List.of(calm),
                List.of(new Event.PlannedStop("node-2", at(2), at(20))),
                List.of(new Event.Lame("node-2", at(2), at(20))),
                List.of(calm, new Event.Overload(at(2), at(3)), new Event.Overload(at(9), at(10)))))
            assertThat(lagging.apply(healthy)).containsExactly(Rule.HEALTHY_COPY_KEEPS_UP);
        for (List<Event> excused : List.<List<Event>>of(
                List.of(),
                List.of(new Event.Calm(at(5), at(20))),
                List.of(new Event.PlannedStop(NODE, at(2), at(20))),
                List.of(calm, new Event.Overload(at(5), at(6)))))
            assertThat(lagging.apply(excused)).isEmpty();
    }

    @Test
    void aCopyThatJoinedMeanwhileIsStillCatchingUp() {
        Story story = new Story().head(4.5, "w1", false, WITH_FIRST).head(5, "w1", false, WITH_FIRST, NODE);
        assertThat(story.add(new Event.Calm(at(2), at(20))).search(8, EMPTY, -1).broken())
                .isEmpty();
    }

    @Test
    void aCalmClusterFailsNoRequest() {
        Story story = new Story().fail(15, SECOND, 503, Story.IN_DOUBT);
        assertThat(story.broken()).isEmpty();
        story.add(new Event.Calm(at(5), at(20))).add(new Event.Overload(at(3), at(4)));
        assertThat(story.broken()).containsExactly(Rule.CALM_FAILS_NOTHING);
        assertThat(story.add(new Event.Overload(at(12), at(13))).broken()).isEmpty();
    }

    @Test
    void onlyADocumentedFailurePasses() {
        BiFunction<Integer, String, Set<Rule>> ofWrite =
                (status, error) -> new Story().fail(5, SECOND, status, error).broken();
        BiFunction<Integer, String, Set<Rule>> ofAnyRequest = (status, error) -> new Story()
                .add(new Event.ServerError(call(5, status, error), "PUT /index"))
                .broken();
        for (var failing : List.of(ofWrite, ofAnyRequest)) {
            assertThat(failing.apply(503, Story.IN_DOUBT)).isEmpty();
            assertThat(failing.apply(503, "cluster_block_exception: too old")).isEmpty();
            assertThat(failing.apply(500, Story.IN_DOUBT)).containsExactly(Rule.DOCUMENTED_STATUS);
            assertThat(failing.apply(504, Story.IN_DOUBT)).containsExactly(Rule.DOCUMENTED_STATUS);
            assertThat(failing.apply(503, "exception: something")).containsExactly(Rule.DOCUMENTED_STATUS);
        }
        assertThat(ofWrite.apply(503, "unavailable_shards_exception: no word of its fate"))
                .containsExactly(Rule.DOCUMENTED_STATUS);
        assertThat(ofAnyRequest.apply(503, "node_paused_exception: stood still"))
                .isEmpty();
        assertThat(ofWrite.apply(503, "node_paused_exception: stood still")).containsExactly(Rule.DOCUMENTED_STATUS);
    }

    @Test
    void onlyARequestThatMakesATargetMayBeDroppedAsGivenUp() {
        Function<String, Set<Rule>> dropped = request -> new Story()
                .add(new Event.ServerError(call(5, 503, "request_given_up_exception: nothing was created"), request))
                .broken();
        for (String making : List.of(
                "PUT /a/_clone/b?timeout=1s",
                "POST /a/_rewind/b",
                "POST /a/_rebuild/b",
                "POST /a/_split/b",
                "PUT /a/_shrink/b"))
            assertThat(dropped.apply(making)).as(making).isEmpty();
        for (String other : List.of(
                "PUT /a",
                "POST /a/_search",
                "PUT /a/_doc/_clone",
                "POST /a/_delete_by_query",
                "POST /a/_rebuild/b/_switch"))
            assertThat(dropped.apply(other)).as(other).containsExactly(Rule.DOCUMENTED_STATUS);
    }

    @Test
    void aStoppingNodeAnswers500OnlyToWhatIsUnsafeToRepeat() {
        Function<String, Set<Rule>> stopped = request -> new Story()
                .add(new Event.ServerError(call(5, 500, "node_closed_exception: this node is stopping"), request))
                .broken();
        for (String job : List.of("POST /_reindex?wait_for_completion=false", "POST /a/_update_by_query"))
            assertThat(stopped.apply(job)).as(job).isEmpty();
        for (String other : List.of(
                "POST /a/_search",
                "PUT /a/_doc/1?refresh=true",
                "POST /_bulk",
                "POST /a/_delete_by_query",
                "POST /_reindex/a:1/_rethrottle"))
            assertThat(stopped.apply(other)).as(other).containsExactly(Rule.DOCUMENTED_STATUS);
    }

    @Test
    void aWriteThatMustNotBeRepeatedTellsItsFateToo() {
        String type = "unrepeatable_write_exception: ";
        Change create = change("second", Action.CREATE);
        assertThat(new Story()
                        .fail(5, create, 500, type + "it may have been saved")
                        .broken())
                .isEmpty();
        assertThat(new Story().fail(5, create, 500, type + "no answer").broken())
                .containsExactly(Rule.DOCUMENTED_STATUS);
        assertThat(new Story()
                        .add(new Event.ServerError(call(5, 500, type), "POST /a/_search"))
                        .broken())
                .containsExactly(Rule.DOCUMENTED_STATUS);
    }

    @Test
    void aWriteThatIsSafeToRepeatIsCalledUnrepeatableOnlyForItsBulk() {
        String type = "unrepeatable_write_exception: ";
        String inDoubt = "it may have been saved";
        String overtaken = "the write was not saved. A later item has written its document";
        BiFunction<Change, String, Set<Rule>> told = (change, reason) ->
                new Story().fail(5, change, 500, type + reason).broken();
        Change versioned = new Change(SECOND.shard(), SECOND.id(), Action.INDEX, "second", 7, null);
        Change conditional = new Change(SECOND.shard(), SECOND.id(), Action.INDEX, "second", 0, SECOND_AT);
        assertThat(told.apply(conditional, inDoubt)).isEmpty();
        assertThat(told.apply(SECOND, overtaken)).isEmpty();
        assertThat(told.apply(SECOND, inDoubt + ", but the answer could not be made"))
                .isEmpty();
        assertThat(told.apply(SECOND, inDoubt)).containsExactly(Rule.DOCUMENTED_STATUS);
        assertThat(told.apply(versioned, inDoubt)).containsExactly(Rule.DOCUMENTED_STATUS);
        assertThat(told.apply(versioned, overtaken)).containsExactly(Rule.DOCUMENTED_STATUS);

        Function<String, Set<Rule>> failing = request -> new Story()
                .add(new Event.ServerError(call(5, 500, type + inDoubt), request))
                .broken();
        for (String unsafe : List.of(
                "POST /a/_doc",
                "PUT /a/_create/1",
                "PUT /a/_doc/1?op_type=create",
                "DELETE /a/_doc/1?routing=b&if_seq_no=1&if_primary_term=1",
                "POST /a/_update/1",
                "POST /_bulk")) assertThat(failing.apply(unsafe)).as(unsafe).isEmpty();
        for (String safe :
                List.of("PUT /a/_doc/1", "DELETE /a/_doc/1?routing=b", "PUT /a/_doc/1?version=7&version_type=external"))
            assertThat(failing.apply(safe)).as(safe).containsExactly(Rule.DOCUMENTED_STATUS);
    }

    @Test
    void onlyAWriteMayFailAfterSaving() {
        String saved = "saved_write_exception: the write was saved";
        Function<String, Set<Rule>> failing = request -> new Story()
                .add(new Event.ServerError(call(5, 500, saved), request))
                .broken();
        assertThat(new Story().fail(5, SECOND, 500, saved).broken()).isEmpty();
        for (String write : List.of(
                "POST /_bulk?refresh=true",
                "POST /a/_bulk",
                "DELETE /a/_doc/1",
                "PUT /a/_create/1",
                "POST /a/_update/1")) assertThat(failing.apply(write)).as(write).isEmpty();
        for (String other : List.of("GET /a/_doc/1", "POST /a/_search", "PUT /a", "POST /a/_refresh"))
            assertThat(failing.apply(other)).as(other).containsExactly(Rule.DOCUMENTED_STATUS);
    }

    @Test
    void aScrollThatMovesOnWhenItIsAskedAgain() {
        Function<String, Set<Rule>> repeating = id -> new Story()
                .add(new Event.PageAgain(call(5, 200, ""), List.of("a"), List.of(id)))
                .broken();
        assertThat(repeating.apply("a")).isEmpty();
        assertThat(repeating.apply("b")).containsExactly(Rule.PAGE_IS_REPEATED);
    }

    @Test
    void aDeposedPrimaryThatPublishesOrAcknowledges() {
        assertThat(new Story().failOver(5).publish(6, "w1", THIRD, 0).broken())
                .containsExactly(Rule.SEALS_ARE_FINAL, Rule.ONLY_OWNER_PUBLISHES);
        assertThat(new Story()
                        .failOver(5)
                        .acknowledge(6, SECOND, "updated", SECOND_AT)
                        .broken())
                .containsExactly(Rule.DURABLE_BEFORE_ACK, Rule.ACK_WITHIN_TERM);
    }

    @Test
    void aTakeoverWithoutBothSeals() {
        assertThat(new Story()
                        .head(5, "w1", true, WITH_FIRST)
                        .own(6, 2, "w2", WITH_FIRST)
                        .broken())
                .containsExactly(Rule.FENCED_BEFORE_TAKEOVER);
        assertThat(new Story().failOver(5).delete(20, "w1/log/1").broken()).containsExactly(Rule.SEALS_ARE_FINAL);
    }

    @Test
    void aNewPrimaryThatAcknowledgesBeforeItPublishes() {
        assertThat(new Story()
                        .failOver(5)
                        .acknowledge(6, SECOND, "updated", new Revision(1, 2, 2))
                        .publish(8, "w2", NEXT_TERM, 1)
                        .broken())
                .containsExactly(Rule.ACK_WITHIN_TERM);
    }

    @Test
    void aCheckpointThatNamesAMissingObject() {
        Story story = new Story()
                .delete(8, pack(EMPTY))
                .add(new Event.Manifest(SHARD, THIRD, Story.place(THIRD), 0, List.of(pack(EMPTY))));
        assertThat(story.head(9, "w1", false, THIRD).broken()).containsExactly(Rule.PUBLISHED_OBJECTS_EXIST);
    }

    @Test
    void aManifestInAnotherObjectDoesNotStandInForTheOneThatTheHeadNames() {
        Story story = new Story().add(new Event.Manifest(SHARD, THIRD, Story.place(EMPTY), 0, List.of(pack(EMPTY))));
        assertThat(story.head(9, "w1", false, THIRD).broken()).containsExactly(Rule.PUBLISHED_OBJECTS_EXIST);
    }

    @Test
    void aLaterHeadMayNotGiveACheckpointAnotherManifest() {
        Event.Entry moved =
                new Event.Entry(SHARD, WITH_FIRST, new Event.Place(pack(WITH_FIRST), 7, 100), false, List.of());
        Event.Head head = new Event.Head(Story.at(9), "w1/head", "w1", Story.at(9), false, List.of(moved), List.of());
        assertThat(new Story().add(head).broken()).containsExactly(Rule.PUBLISHED_OBJECTS_EXIST);
    }

    @Test
    void objectsOutliveTheirUseByTheGracePeriod() {
        assertThat(new Story().delete(8, pack(EMPTY)).broken()).isEmpty();
        assertThat(new Story().delete(6, pack(EMPTY)).broken()).containsExactly(Rule.KEPT_FOR_GRACE);
        assertThat(new Story().delete(100, pack(WITH_FIRST)).broken()).containsExactly(Rule.KEPT_FOR_GRACE);
    }

    @Test
    void aLaggingCopyKeepsItsObjectsWhileItIsLive() {
        Function<Story, Set<Rule>> lagging = story ->
                story.search(call(30, 200, ""), ANY_AGE, EMPTY, -1, 30_000).broken();
        assertThat(lagging.apply(new Story().delete(20, pack(EMPTY)))).containsExactly(Rule.KEPT_FOR_LIVE_COPY);
        assertThat(lagging.apply(new Story().head(5, "w1", false, WITH_FIRST).delete(14, pack(EMPTY))))
                .containsExactly(Rule.KEPT_FOR_LIVE_COPY);
        assertThat(lagging.apply(new Story().head(5, "w1", false, WITH_FIRST).delete(20, pack(EMPTY))))
                .isEmpty();
    }

    @Test
    void aRefreshOrTokenThatIsIgnored() {
        Story refreshed = new Story().add(new Event.Refresh(call(3.5, 200, ""), List.of(SHARD)));
        assertThat(refreshed.search(5, EMPTY, -1).broken()).containsExactly(Rule.REFRESH_IS_VISIBLE);
        assertThat(new Story()
                        .search(call(5, 200, ""), query(0, Map.of(SHARD, 0L)), EMPTY, -1, 2000)
                        .broken())
                .containsExactly(Rule.TOKEN_IS_HONOURED);
    }

    @Test
    void aClusterThatDoesNotRecover() {
        assertThat(new Story().add(new Event.Audit(0, 1, "red")).broken()).containsExactly(Rule.RECOVERS);
        assertThat(new Story().add(new Event.Crash(0, NODE, "")).broken()).containsExactly(Rule.NO_CRASH);
    }

    @Test
    void garbageLeftInTheBucket() {
        Story story = new Story().delete(8, pack(EMPTY)).add(new Event.Quiet(at(4), at(60), 0));
        assertThat(story.broken()).containsExactly(Rule.BUCKET_IS_CLEAN);
        assertThat(story.delete(9, "w1/log/0").broken()).isEmpty();
    }

    /** With a second write of the document, from 5 s to 6 s. */
    private static Story withSecond() {
        return new Story().acknowledge(5, SECOND, "updated", SECOND_AT);
    }

    private static Set<Rule> appearsAfter(int status, String error) {
        return new Story()
                .fail(5, SECOND, status, error)
                .get(7, doc("second", 1, 2))
                .broken();
    }
}
