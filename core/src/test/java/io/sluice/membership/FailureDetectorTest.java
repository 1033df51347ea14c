package io.sluice.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first node is the controller's own, and the last one stops answering at time 0. */
final class FailureDetectorTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a silent node, 5, 4, 0, 2000",
        "two slow nodes do not delay the verdict on a third, 5, 4, 2, 2000",
        "three point at an overloaded controller, 5, 4, 3, 4500",
        "a controller that hears nobody doubts itself, 5, 1, 0, 3000",
        "one of a pair has no witness, 2, 1, 0, 3000",
        "a pair that has been slow waits longer, 2, 1, 1, 11000"
    })
    void silenceIsJudgedByTheOthers(String story, int nodes, int answering, int late, long goneAt) {
        assertThat(verdictAt(heardAtZero(nodes), answering, late)).as(story).isEqualTo(goneAt);
    }

    @ParameterizedTest
    @CsvSource({"5, 4, 0", "5, 4, 3", "2, 1, 1"})
    void aRefusingNodeIsGoneAtOnceHoweverSlowTheOthersAre(int nodes, int answering, int late) {
        List<PeerContact> contacts = heardAtZero(nodes);
        contacts.getLast().refusals = 2;
        assertThat(verdictAt(contacts, answering, late)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 1500", "2, 1500", "3, 4500"})
    void aNodeThatWasNeverHeardGetsTheSameAllowance(int late, long goneAt) {
        List<PeerContact> contacts = heardAtZero(5);
        contacts.getLast().heardAt = PeerContact.NEVER;
        assertThat(verdictAt(contacts, 4, late)).isEqualTo(goneAt);
    }

    @Test
    void oneClosedConnectionConvictsNobody() {
        List<PeerContact> contacts = heardAtZero(5);
        contacts.getLast().refusals = 1;
        assertThat(verdictAt(contacts, 4, 0)).isEqualTo(MembershipTimes.SILENCE);
    }

    private static List<PeerContact> heardAtZero(int nodes) {
        List<PeerContact> contacts = IntStream.range(0, nodes)
                .mapToObj(n -> new PeerContact("n" + n, "", false))
                .toList();
        for (PeerContact contact : contacts) {
            contact.heardAt = 0;
            contact.refusedAt = 0;
        }
        contacts.getLast().waitingSince = 0;
        return contacts;
    }

    private static long verdictAt(List<PeerContact> contacts, int answering, int late) {
        for (long now = 0; now < 60_000; now += MembershipTimes.TICK) {
            for (PeerContact contact : contacts.subList(0, answering)) contact.answeredProbeSentAt = now;
            for (PeerContact contact : contacts.subList(0, late)) {
                contact.lateAt = now;
                contact.lateBy = 1_500;
            }
            if (FailureDetector.convict(contacts, now).contains(contacts.getLast())) return now;
        }
        throw new AssertionError("no verdict");
    }
}
