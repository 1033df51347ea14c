package io.sluice.write.route;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedMatches;
import io.sluice.write.message.BatchStamp;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class DeliveryTest {
    private static final Duration AMPLE = Duration.ofHours(1);
    private static final ShardReply CONFLICT = new ShardReply.Done(List.of(new Outcome.Conflict(null)), 0);

    private long suspendedMillis;

    private final Clock suspendable = new Clock() {
        @Override
        public long millis() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return suspendedMillis;
        }
    };

    private static Delivery ofOneWrite() {
        return ofOneWrite(Clock.SYSTEM);
    }

    private static Delivery ofOneWrite(Clock clock) {
        return new Delivery(
                "items",
                new ShardId("uuid", 0),
                new ShardRequest.Writes(new BatchStamp(1, 0, 0), 1, List.of(index("x", "{}"))),
                Delivery.Patience.from(clock, AMPLE, AMPLE));
    }

    @Test
    void aWriteIsNotSentAgainOnceASuspensionHasUsedUpItsTime() {
        Delivery delivery = ofOneWrite(suspendable);
        assertThat(delivery.next(() -> "a", true)).isNotNull();
        suspendedMillis = AMPLE.toMillis();
        assertThat(delivery.next(() -> "b", true)).isNull();
        assertThat(delivery.reply()).isCompletedExceptionally();
    }

    @Test
    void aMergeThatHasNoRoomIsRefusedAtOnce() {
        Delivery delivery = new Delivery(
                "items",
                new ShardId("uuid", 0),
                new ShardRequest.Merge(1, false),
                Delivery.Patience.from(Clock.SYSTEM, AMPLE, AMPLE));
        assertThat(delivery.settle(delivery.next(() -> "a", true), new ShardReply.Refused("no room")))
                .isFalse();
        assertThat(delivery.reply().exceptionNow()).hasMessageContaining("no room");
    }

    @Test
    void aLongQueryForMatchesOutlastsSomeRefusalsAndThenLetsGoOfItsMemory() {
        assertThat(refusedTriesOf("{}")).isEqualTo(100);
        assertThat(refusedTriesOf(" ".repeat(100_000) + "{}")).isBetween(5, 20);
    }

    /** Up to a hundred. */
    private static int refusedTriesOf(String query) {
        var question = new PublishedMatches.OfQuery(new PublishedMatches.Paging(1, 10), query, null, 0, false);
        Delivery delivery = new Delivery(
                "items",
                new ShardId("uuid", 0),
                new ShardRequest.Find(1, question),
                Delivery.Patience.from(Clock.SYSTEM, AMPLE, AMPLE));
        int tries = 1;
        while (tries < 100 && delivery.settle(delivery.next(() -> "a", true), new ShardReply.Refused("no room")))
            tries++;
        return tries;
    }

    @Test
    void whatOnlyTheWallClockShowsMayOrMayNotHaveAgedARequest() {
        Moment then = Moment.now(suspendable);
        suspendedMillis = 900;
        assertThat(new RequestAge(5, 6).plusTimeSince(then)).isEqualTo(new RequestAge(5, 906));
    }

    @Test
    void anOldPrimarysLateReplyTellsWhetherItLeftFields() {
        assertThat(List.of(CONFLICT, new ShardReply.NotHere(), new ShardReply.Refused("full")))
                .noneMatch(late -> mayHaveLeftFieldsAfterAMove(ofOneWrite(), late));
        Outcome unfinished = new Outcome.Failed(Delivery.unavailable("its new fields were added"));
        assertThat(List.of(new ShardReply.Unknown("sealed"), new ShardReply.Done(List.of(unfinished), 0)))
                .allMatch(late -> mayHaveLeftFieldsAfterAMove(ofOneWrite(), late));
    }

    @Test
    void aPrimaryThatStoppedWhileItStoredFieldsSaysWhoseTheyWere() {
        for (int position : List.of(0, 1)) {
            Encoder out = new Encoder();
            new ShardReply.Unknown("moved", List.of(position)).writeTo(out);
            ShardReply late = ShardReply.readFrom(new Decoder(out.toBytes()));
            assertThat(mayHaveLeftFieldsAfterAMove(ofOneWrite(), late)).isEqualTo(position == 0);
        }
    }

    @Test
    void aLateReplyDoesNotSpeakForAnotherAttempt() {
        Delivery delivery = ofOneWrite();
        assertThat(delivery.next(() -> "silent", true)).isNotNull();
        assertThat(mayHaveLeftFieldsAfterAMove(delivery, new ShardReply.NotHere()))
                .isTrue();
    }

    private static boolean mayHaveLeftFieldsAfterAMove(Delivery delivery, ShardReply late) {
        Delivery.Attempt old = Objects.requireNonNull(delivery.next(() -> "a", true));
        Delivery.Attempt next = Objects.requireNonNull(delivery.next(() -> "b", false));
        delivery.settle(old, late);
        assertThat(delivery.reply()).isNotDone();
        delivery.settle(next, CONFLICT);
        return delivery.mayHaveLeftFields(0);
    }

    /** No order of the two threads may change the outcome. The rounds give a wrong one its chance to show. */
    @Test
    void aLateReplyDoesNotChangeWhyAWriteWasGivenUp() throws InterruptedException {
        for (int round = 0; round < 500; round++) {
            Delivery delivery = ofOneWrite();
            Delivery.Attempt attempt = Objects.requireNonNull(delivery.next(() -> "z", true));
            List.of("x", "y", "z").forEach(delivery::onLostBy);
            CountDownLatch replying = new CountDownLatch(1);
            Thread replies = Thread.ofPlatform().daemon().start(() -> {
                while (delivery.settle(attempt, new ShardReply.Unknown("closed"))) replying.countDown();
            });
            replying.await();

            assertThat(delivery.next(() -> "a", false)).isNull();

            assertThat(delivery.reply().exceptionNow()).hasMessageEndingWith("so it is sent to no other");
            replies.join();
        }
    }
}
