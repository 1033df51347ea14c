package io.sluice.load;

import static io.sluice.load.SearchJobKind.ROUTED;
import static io.sluice.load.SearchJobKind.WIDE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import io.sluice.load.Congestion.Scope;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node's view of 75 groups with a shard each. */
class AdmissionTest {
    private static final long MILLI = 1_000_000;
    private static final List<ShardId> ALL = IntStream.range(0, 75)
            .mapToObj(number -> new ShardId("items", number))
            .toList();
    private static final List<ShardId> FIRST = ALL.subList(0, 1);
    private static final List<ShardId> SECOND = ALL.subList(1, 2);

    private long now;
    private final Admission admission = new Admission(() -> now);

    @BeforeEach
    void learnWhatIsUsual() {
        traffic(5_000, 1);
    }

    @Test
    void aSlowGroupRationsWideSearchesAndNoOtherGroupsRoutedOnes() {
        surgeThen(FIRST, new Congestion(0, 0.9, Scope.EVERYBODY));
        assertThat(share(WIDE, ALL)).isBetween(0.1, 0.3);
        assertThat(share(ROUTED, FIRST)).isEqualTo(share(WIDE, ALL));
        assertThat(share(ROUTED, SECOND)).isOne();
    }

    @Test
    void aHotShardRationsOnlyItsRoutedSearches() {
        surgeThen(FIRST, new Congestion(0.9, 0, Scope.EVERYBODY));
        assertThat(share(ROUTED, FIRST)).isBetween(0.1, 0.3);
        assertThat(share(ROUTED, SECOND)).isOne();
        assertThat(share(WIDE, ALL)).isOne();
    }

    @Test
    void aQueueOfOneCallerRationsNoOther() {
        Caller flood = new Caller("shop", "laptop", "");
        traffic(500, 4);
        admission.onAnswered(ROUTED, "node", () -> FIRST, flood, new Congestion(2, 0, Scope.CLIENT));
        now += 5 * MILLI;
        assertThat(share(ROUTED, FIRST, new Caller("shop", "laptop", "new id"))).isLessThan(0.1);
        assertThat(share(ROUTED, FIRST)).isOne();
    }

    @Test
    void aBurstMayQueueForLongerThanASurge() {
        report(ALL, new Congestion(0, 1.5, Scope.EVERYBODY));
        assertThat(share(WIDE, ALL)).isOne();
        surgeThen(ALL, new Congestion(0, 1.5, Scope.EVERYBODY));
        assertThat(share(WIDE, ALL)).isLessThan(0.05);
    }

    @Test
    void searchesQueueForSomeSecondsAfterAZoneIsLost() {
        admission.setAbsentShare(1.0 / 3);
        report(ALL, new Congestion(2.5, 2.5, Scope.EVERYBODY));
        assertThat(share(WIDE, ALL)).isOne();
        traffic(5_000, 1);
        admission.setAbsentShare(1.0 / 3);
        report(ALL, new Congestion(2.2, 2.2, Scope.EVERYBODY));
        assertThat(share(WIDE, ALL)).isOne();
        for (int i = 0; i < 100; i++) report(ALL, new Congestion(2.8, 2.8, Scope.EVERYBODY));
        assertThat(share(WIDE, ALL)).as("but not for long").isLessThan(0.3);
    }

    /** As when waiting searches hold all of the clients' connections. */
    @Test
    void aQueueThatStandsIsShortenedThoughThisEntranceSeesNoSurge() {
        Congestion standing = new Congestion(0, 1.1, Scope.EVERYBODY);
        for (int i = 0; i < 100; i++) report(ALL, standing);
        assertThat(share(WIDE, ALL)).isOne();
        for (int i = 0; i < 300; i++) report(ALL, standing);
        assertThat(share(WIDE, ALL)).isLessThan(0.1);
    }

    @Test
    void aQueueThatStandsInAnOutageIsShortenedThoughItHasStoppedGrowing() {
        admission.setAbsentShare(1.0 / 3);
        traffic(5_000, 1);
        Congestion standing = new Congestion(0, 1.5, Scope.EVERYBODY);
        for (int i = 0; i < 200; i++) report(ALL, standing);
        assertThat(share(WIDE, ALL)).isOne();
        for (int i = 0; i < 600; i++) report(ALL, standing);
        assertThat(share(WIDE, ALL)).isLessThan(0.1);
    }

    @Test
    void whatAFrozenNodeHeldIsNoSurge() {
        admission.setSilentShare(1.0 / 4);
        surgeThen(ALL, new Congestion(1.5, 1.5, Scope.EVERYBODY));
        assertThat(share(WIDE, ALL)).isOne();
        assertThat(share(ROUTED, FIRST)).isOne();
    }

    @Test
    void otherWorkWaitsOnlyWhileNodesAreMissingAndAShardIsFull() {
        report(FIRST, new Congestion(0.5, 0, Scope.EVERYBODY));
        assertThat(admission.isPressed()).isFalse();
        admission.setAbsentShare(1.0 / 4);
        assertThat(admission.isPressed()).isTrue();
        traffic(6_000, 1);
        assertThat(admission.isPressed()).isFalse();
    }

    @Test
    void aNodesNewsHoldsForEveryShardThatItAnsweredFor() {
        surgeThen(ALL, new Congestion(2, 2, Scope.EVERYBODY));
        report(SECOND, Congestion.NONE);
        assertThat(share(ROUTED, FIRST)).isOne();
    }

    @Test
    void withNoNewsAShardOpensAgain() {
        surgeThen(FIRST, new Congestion(3, 3, Scope.EVERYBODY));
        now += 1_000 * MILLI;
        assertThat(share(WIDE, ALL)).isGreaterThan(0.2);
        now += 2_000 * MILLI;
        assertThat(share(WIDE, ALL)).isOne();
    }

    @Test
    void aMessageThatEndsWithoutALevelTellsOfNoQueue() {
        Congestion told = new Congestion(0.25, 1.5, Scope.ID);
        Decoder message = new Decoder(told.writeTo(new Encoder()).toBytes());
        assertThat(Congestion.readFrom(message)).isEqualTo(told);
        assertThat(Congestion.readFrom(message)).isEqualTo(Congestion.NONE);
    }

    private void surgeThen(List<ShardId> shards, Congestion congestion) {
        traffic(500, 4);
        report(shards, congestion);
    }

    /** Of each kind, for a shard of another index. */
    private void traffic(int millis, int perMilli) {
        for (int i = 0; i < millis * perMilli; i++) {
            now += MILLI / perMilli;
            for (SearchJobKind kind : List.of(ROUTED, WIDE)) {
                var _ = admission.admitsAny(Caller.NONE, 1);
                admission.onAnswered(
                        kind, "idle", () -> List.of(new ShardId("other", 0)), Caller.NONE, Congestion.NONE);
            }
        }
    }

    private void report(List<ShardId> shards, Congestion congestion) {
        now += 5 * MILLI;
        admission.onAnswered(WIDE, "node", () -> shards, Caller.NONE, congestion);
    }

    private double share(SearchJobKind kind, List<ShardId> shards) {
        return share(kind, shards, Caller.NONE);
    }

    private double share(SearchJobKind kind, List<ShardId> shards, Caller caller) {
        return IntStream.range(0, 100)
                        .mapToDouble(lot -> Admission.patience(lot / 100.0))
                        .filter(patience -> admission.admitsAny(caller, patience)
                                || admission.admits(kind, shards, caller, patience))
                        .count()
                / 100.0;
    }
}
