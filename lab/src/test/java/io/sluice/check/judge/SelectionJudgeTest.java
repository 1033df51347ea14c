package io.sluice.check.judge;

import static io.sluice.check.judge.Story.SHARD;
import static io.sluice.check.judge.Story.call;
import static io.sluice.check.judge.Story.change;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.CheckListing;
import io.sluice.check.history.CheckQuery;
import io.sluice.check.history.CheckQuery.Facet;
import io.sluice.check.history.CheckQuery.Filter;
import io.sluice.check.history.CheckQuery.Order;
import io.sluice.check.history.Event;
import io.sluice.check.history.Event.Action;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.Row;
import io.sluice.check.history.Event.Selection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Answers to a shopper after an update has changed a listing's prices. */
final class SelectionJudgeTest {
    private static final CheckListing OLD = CheckListing.of("a", "first");
    private static final CheckListing NEW = IntStream.range(0, 100)
            .mapToObj(stamp -> OLD.updatedBy("" + stamp))
            .filter(listing -> listing.cents() != OLD.cents() && listing.stock() != OLD.stock())
            .findFirst()
            .orElseThrow();
    private static final CheckQuery QUESTION = question(10_000);

    @Test
    void eachCheckpointHasItsOwnValues() {
        assertThat(updated()
                        .add(answer(0, 1, OLD, OLD))
                        .add(answer(1, 1, NEW, NEW))
                        .broken())
                .isEmpty();
        assertThat(updated().add(answer(0, 1, NEW, NEW)).broken()).containsExactly(Rule.EXACT_ORDER, Rule.EXACT_FACETS);
    }

    @Test
    void aTotalAnOrderOrAFacetThatLagsAlone() {
        assertThat(updated().add(answer(1, 2, NEW, NEW)).broken()).containsExactly(Rule.EXACT_MATCHES);
        CheckListing oldPrice = new CheckListing("a", NEW.stamp(), "first", "first");
        assertThat(updated().add(answer(1, 1, oldPrice, NEW)).broken()).containsExactly(Rule.EXACT_ORDER);
        assertThat(updated().add(answer(1, 1, NEW, OLD)).broken()).containsExactly(Rule.EXACT_FACETS);
    }

    @Test
    void aStateThatAWriteInDoubtMayHaveChangedIsNotJudged() {
        Story story = new Story().fail(5, change(NEW.stamp(), Action.UPDATE), Event.NO_ANSWER, "");
        assertThat(story.add(answer(1, 1, NEW, NEW)).broken()).isEmpty();
        assertThat(story.add(answer(0, 1, NEW, OLD)).broken()).containsExactly(Rule.EXACT_ORDER);
    }

    @Test
    void aTotalIsALowerBoundOnlyPastItsLimit() {
        assertThat(updated().add(counted(0, 0, true)).add(counted(1, 1, false)).broken())
                .isEmpty();
        assertThat(updated().add(counted(1, 1, true)).broken()).containsExactly(Rule.EXACT_MATCHES);
        assertThat(updated().add(counted(0, 0, false)).broken()).containsExactly(Rule.EXACT_MATCHES);
    }

    @Test
    void aPageByRelevanceIsTheStartOfAllMatchesButForTies() {
        List<Row> all = IntStream.range(0, 7)
                .mapToObj(i -> new Row("" + i, 1_000 - i / 2 * 100))
                .toList();
        Function<List<Integer>, Set<Rule>> brokenBy = places -> updated()
                .add(new Event.Ranking(
                        call(8, 200, ""),
                        QUESTION,
                        places.stream().map(all::get).toList(),
                        all))
                .broken();
        assertThat(brokenBy.apply(List.of(1, 0, 2, 3, 5))).isEmpty();
        assertThat(List.of(List.of(0, 1, 2, 3, 6), List.of(0, 0, 2, 3, 4), List.of(0, 1, 2, 3)))
                .allSatisfy(places -> assertThat(brokenBy.apply(places)).containsExactly(Rule.EXACT_RANKING));
    }

    private static CheckQuery question(int countLimit) {
        return new CheckQuery(
                Filter.ALL, 0, Order.PRICE, false, new CheckQuery.Page(0, 3, false), countLimit, List.of(Facet.STOCKS));
    }

    private static Selection counted(int limit, long total, boolean lowerBound) {
        Selection right = answer(1, 1, NEW, NEW);
        return new Selection(
                right.call(), question(limit), right.maxSeqNos(), total, lowerBound, right.rows(), right.facets());
    }

    private static Story updated() {
        return new Story().acknowledge(5, change(NEW.stamp(), Action.UPDATE), "updated", new Revision(1, 1, 2));
    }

    private static Selection answer(long maxSeqNo, long total, CheckListing sorted, CheckListing counted) {
        return new Selection(
                call(8, 200, ""),
                QUESTION,
                Map.of(SHARD, maxSeqNo),
                total,
                false,
                List.of(new Row(sorted.stamp(), sorted.cents())),
                Map.of("STOCKS " + counted.stock(), 1L));
    }
}
