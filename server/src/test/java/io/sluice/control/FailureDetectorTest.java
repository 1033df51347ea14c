package io.sluice.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final Set<String> NODES = Set.of("self", "a", "b", "c", "d");

    private final FailureDetector detector = new FailureDetector();

    @BeforeEach
    void watch() {
        NODES.forEach(node -> detector.watch(node, true, 0));
        NODES.forEach(node -> answer(0, node));
    }

    @Test
    void aRefusingNodeIsGoneAsSoonAsOthersHaveAnswered() {
        detector.onRefusal("a", 100);
        detector.onRefusal("a", 101);
        assertThat(detector.convict(NODES, false, 101)).isEmpty();
        answer(102, "self", "b");
        assertThat(detector.convict(NODES, false, 103)).containsExactly("a");
    }

    @Test
    void oneClosedConnectionConvictsNobody() {
        detector.onRefusal("a", 100);
        answer(102, "self", "b", "c", "d");
        assertThat(detector.convict(NODES, false, 103)).isEmpty();
    }

    @Test
    void aSilentNodeIsGoneAfterThreeSeconds() {
        answer(2_900, "self", "b", "c", "d");
        assertThat(detector.convict(null, false, 2_999)).isEmpty();
        assertThat(detector.convict(null, false, 3_000)).containsExactly("a");
    }

    @Test
    void aNodeIsNotSilentWhileANewControllerIsStillReachingOthers() {
        NODES.forEach(detector::forget);
        NODES.forEach(node -> detector.watch(node, true, 0));
        answer(2_000, "self", "b");
        answer(4_000, "self", "b", "c");
        answer(6_500, "self", "b", "c", "d");
        assertThat(detector.convict(NODES, false, 6_500)).isEmpty();
        answer(9_500, "self", "b", "c", "d");
        assertThat(detector.convict(NODES, false, 9_500)).containsExactly("a");
    }

    @Test
    void twoSlowNodesDoNotDelayTheVerdictOnAThird() {
        detector.onAnswer("c", 0, 2_800);
        detector.onAnswer("d", 0, 2_800);
        answer(2_900, "self", "b", "c", "d");
        assertThat(detector.convict(NODES, false, 3_000)).containsExactly("a");
    }

    @Test
    void aControllerThatHearsNobodyDoubtsItselfUnlessTheCoordinatorAgrees() {
        answer(6_000, "self");
        assertThat(detector.convict(NODES, false, 6_000)).isEmpty();
        assertThat(detector.hearsMajority(6_000)).isFalse();
        assertThat(detector.isCutOff(6_000)).isTrue();
        assertThat(detector.convict(Set.of("self"), false, 6_000)).containsExactly("a", "b", "c", "d");
        assertThat(detector.isCutOff(6_000)).isFalse();
    }

    @Test
    void theControllersOwnPauseIsNobodysSilence() {
        AtomicLong nanos = new AtomicLong();
        ControllerClock clock = new ControllerClock(nanos::get);
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(60));
        answer(clock.nowMillis(), "self", "b", "c", "d");
        assertThat(detector.convict(NODES, false, clock.nowMillis())).isEmpty();
    }

    private void answer(long atMillis, String... nodes) {
        for (String node : nodes) detector.onAnswer(node, atMillis, atMillis);
    }
}
