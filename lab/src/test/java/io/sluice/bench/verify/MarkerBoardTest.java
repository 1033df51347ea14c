package io.sluice.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MarkerBoardTest {
    private static final long MILLI = 1_000_000;
    private static final List<String> REPLICAS = List.of("a", "b", "c");

    private final List<MarkerBoard.Arrival> arrivals = new ArrayList<>();
    private final MarkerBoard board = new MarkerBoard(Duration.ofSeconds(1), arrivals::add);

    @Test
    void freshnessIsThatOfTheSlowestReplicaWithinOnePoll() throws WrongAnswer {
        int polls = follow(Map.of("a", 900, "b", 1_203, "c", 400), 2_000, REPLICAS);

        assertThat(arrivals)
                .singleElement()
                .satisfies(
                        arrival -> assertThat(arrival.freshnessNanos() / MILLI).isBetween(1_203L, 1_216L));
        assertThat(polls).isLessThan(70);
    }

    @Test
    void aReplicaThatAnsweredStaleCountsUntilItIsTakenOutOfService() throws WrongAnswer {
        follow(Map.of("a", 500, "b", 500, "c", 99_000), 10_000, REPLICAS);
        board.due(List.of("a", "b"), 10_000 * MILLI);

        assertThat(arrivals).singleElement().satisfies(arrival -> {
            assertThat(arrival.freshnessNanos() / MILLI).isGreaterThan(9_800);
            assertThat(arrival.abandonedCopies()).isOne();
        });
    }

    @Test
    void aSilentReplicaDoesNotDelayTheOthers() throws WrongAnswer {
        follow(Map.of("b", 800, "c", 800), 3_000, REPLICAS);
        board.due(List.of("b", "c"), 3_000 * MILLI);

        assertThat(arrivals)
                .singleElement()
                .satisfies(
                        arrival -> assertThat(arrival.freshnessNanos() / MILLI).isBetween(800L, 812L));
    }

    @Test
    void aMarkerThatIsNeverSeenCountsWithItsAge() throws WrongAnswer {
        follow(Map.of(), 100, List.of());

        assertThat(board.giveUp(90_000 * MILLI)).isOne();
        assertThat(arrivals).containsExactly(new MarkerBoard.Arrival(0, 90_000 * MILLI, 0));
    }

    @Test
    void goingBackwardIsWrong() throws WrongAnswer {
        board.polled("a", 5, 0);
        board.polled("b", 4, 1);

        assertThatThrownBy(() -> board.polled("a", 4, 2)).hasMessage("a went backward from marker 5 to 4");
    }

    /** Plays replicas that show the marker from a given millisecond. One without a time never answers. */
    private int follow(Map<String, Integer> showsFrom, int millis, List<String> serving) throws WrongAnswer {
        board.acknowledged(1, serving, 0);
        int polls = 0;
        for (long now = 0; now < millis; now++) {
            for (String node : board.due(serving, now * MILLI)) {
                polls++;
                if (showsFrom.containsKey(node)) board.polled(node, now >= showsFrom.get(node) ? 1 : 0, now * MILLI);
            }
        }
        return polls;
    }
}
