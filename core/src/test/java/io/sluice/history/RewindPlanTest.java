package io.sluice.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Extent;
import io.sluice.format.Pointer;
import io.sluice.id.CheckpointId;
import io.sluice.shard.HistoryContext;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times are in seconds, and each entry is named for its first. */
final class RewindPlanTest {
    private static final HistoryContext.MappingId MAPPING = new HistoryContext.MappingId(1, 1);

    @Test
    void aWaypointThatMayHaveLaterWritesIsPassedOver() {
        HistoryManifest history = of(waypoint(0, true), chapter(1, 50), waypoint(55, false), chapter(51, 100));
        assertThat(way(52, history)).isEqualTo("from 0 by [1, 51] until 52");
        assertThat(way(55, history)).isEqualTo("from 55 by [51] until 55");
        assertThat(way(100, history)).isEqualTo("from 55 by [51]");
    }

    @Test
    void aSuccessorWhoseClockIsBehindBringsInNoWriteStampedLater() {
        HistoryManifest history = of(
                waypoint(0, true),
                chapter(1, 100),
                waypoint(60, true),
                chapter(61, 62),
                chapter(63, 64),
                chapter(65, 200));
        assertThat(way(90, history)).isEqualTo("from 0 by [1] until 90, unsure");
        assertThat(way(101, history)).isEqualTo("from 60 by [61, 63, 65] until 101");
    }

    @Test
    void aClockThatWasBrieflyFarOffIsOutvoted() {
        HistoryManifest ahead =
                of(waypoint(0, true), chapter(1, 86_400), chapter(60, 119), chapter(120, 179), chapter(180, 400));
        assertThat(way(300, ahead)).isEqualTo("from 0 by [1, 60, 120, 180] until 300, unsure");
        HistoryManifest behind =
                of(waypoint(500, true), chapter(501, 600), chapter(601, 700), waypoint(1, true), chapter(2, 3));
        assertThat(way(550, behind)).isEqualTo("from 500 by [501] until 550, unsure");
    }

    @Test
    void aLostSlotCostsOnlyTheInstantsUpToTheNextWaypoint() {
        HistoryManifest history = of(
                waypoint(10, true),
                chapter(11, 20),
                new HistoryEntry.Gap("slot"),
                chapter(22, 30),
                waypoint(31, false));
        assertThat(way(9, history)).contains("begins at 1970-01-01T00:00:10Z");
        assertThat(way(19, history)).isEqualTo("from 10 by [11] until 19");
        assertThat(List.of(way(20, history), way(30, history))).allMatch(reason -> reason.contains("slot was damaged"));
        assertThat(way(31, history)).isEqualTo("from 31 by []");
    }

    @Test
    void expiryKeepsTheWaypointThatTheOldestInstantNeeds() {
        HistoryManifest history =
                of(waypoint(0, true), chapter(1, 86_400), waypoint(60, false), chapter(61, 119), waypoint(120, false));
        assertThat(history.expiredAt(159_000, 100_000, _ -> true)).isEqualTo(history);
        assertThat(history.expiredAt(219_000, 100_000, _ -> false)).isEqualTo(history);
        assertThat(history.expiredAt(219_000, 100_000, _ -> true).entries())
                .isEqualTo(history.entries().subList(2, 5));
    }

    @Test
    void itBeginsAtALowerStampOnlyIfTheClockStayedLow() {
        HistoryManifest wasAhead = of(waypoint(86_400, true), waypoint(5, false), chapter(6, 30));
        assertThat(way(10, wasAhead)).isEqualTo("from 5 by [6] until 10, unsure");
        assertThat(wasAhead.beginsAt(40_000)).isEqualTo(5_000);
        assertThat(wasAhead.plus(List.of(chapter(31, 90))).beginsAt(90_000_000)).isEqualTo(5_000);
        HistoryManifest wasBehind = of(waypoint(86_400, true), waypoint(5, false), chapter(86_410, 86_500));
        assertThat(wasBehind.beginsAt(90_000_000)).isEqualTo(86_400_000);
    }

    /** Cleanup deletes those, since the waypoint has their records. */
    @Test
    void itNeedsNoDefinitionFromBeforeItsWaypoint() {
        var later = new HistoryContext.MappingId(2, 2);
        List<HistoryEntry.MappingUse> uses = List.of(
                new HistoryEntry.MappingUse(new HistoryContext.MappingId(0, 9), 0),
                new HistoryEntry.MappingUse(later, 2_000));
        HistoryManifest history =
                of(waypoint(1, true), new HistoryEntry.Chapter("0", 1, 0, 9_000, uses, WriteSeries.by(1)));
        for (long instant : List.of(5_000L, 10_000L))
            assertThat(((RewindPlan.Found) RewindPlan.to(instant, history)).mappings())
                    .containsExactly(MAPPING, later);
    }

    private static String way(long second, HistoryManifest history) {
        return switch (RewindPlan.to(second * 1000, history)) {
            case RewindPlan.Lacking lacking -> lacking.reason();
            case RewindPlan.Found found ->
                "from " + found.start().atMillis() / 1000 + " by " + found.chapters()
                        + (found.untilMillis() == Long.MAX_VALUE ? "" : " until " + found.untilMillis() / 1000)
                        + (found.clockWentBack() ? ", unsure" : "");
        };
    }

    private static HistoryManifest of(HistoryEntry... entries) {
        return HistoryManifest.decode(
                HistoryManifest.NONE.with(List.of(entries)).encode());
    }

    private static HistoryEntry waypoint(long second, boolean opensTerm) {
        Pointer checkpoint = new Pointer(new CheckpointId(1, 1), new Extent("key", 0, 0), 0);
        return new HistoryEntry.Waypoint(second * 1000, opensTerm, checkpoint, List.of("key"), MAPPING, 1, 0);
    }

    private static HistoryEntry chapter(long first, long last) {
        return new HistoryEntry.Chapter("" + first, 1, first * 1000, last * 1000, List.of(), WriteSeries.by(1));
    }
}
