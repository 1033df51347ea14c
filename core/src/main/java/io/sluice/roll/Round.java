package io.sluice.roll;

import static io.sluice.roll.Quorum.MAJORITY;
import static io.sluice.roll.Quorum.QUICK_STEP_MILLIS;
import static io.sluice.roll.Quorum.SLOW_MILLIS;
import static io.sluice.roll.Quorum.SLOW_WHEN_BUSY_MILLIS;

import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Roll.Version;
import io.sluice.format.Roll.Vote;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The two steps of Paxos, with the roll's keys as acceptors. Each key takes them at its own pace. For fibers only. */
final class Round implements AutoCloseable {
    private final Fibers fibers;
    private final SeenKeys seenKeys;
    private final Requests requests;
    private final BiConsumer<String, Boolean> onKeptUp;
    private final Map<String, CompletableFuture<RollKey>> latest = new LinkedHashMap<>();
    private boolean over;

    /** {@code onKeptUp} is told in the end whether each key has answered. */
    Round(
            Fibers fibers,
            Requests requests,
            List<RollKey> known,
            SeenKeys seenKeys,
            BiConsumer<String, Boolean> onKeptUp) {
        this.fibers = fibers;
        this.seenKeys = seenKeys;
        this.requests = requests.onlyWhile(() -> !over);
        this.onKeptUp = onKeptUp;
        for (RollKey copy : known) latest.put(copy.key(), CompletableFuture.completedFuture(copy));
        for (String key : Keys.ROLL)
            latest.computeIfAbsent(key, _ -> fibers.supply(() -> RollKey.fetch(fibers, this.requests, key, seenKeys)));
    }

    /** The majority that has promised this node the ballot, or none. A key promises each once, so no two nodes get the same. */
    List<RollKey> bid(long ballot) {
        long bidder = fibers.random().nextLong() | 1;
        return ask(
                vote -> vote.promised() < ballot ? new Vote(ballot, bidder, vote.accepted()) : vote,
                vote -> vote.bidder() == bidder);
    }

    /** Whether a majority has accepted it. Any node may pass on a version that it has found under a key. */
    boolean offer(Version version) {
        return !takersOf(version).isEmpty();
    }

    /** The same, but returns that majority, or none. */
    List<RollKey> takersOf(Version version) {
        return ask(
                vote -> vote.promised() <= version.ballot() ? Vote.accepting(version) : vote,
                vote -> vote.accepted().equals(version));
    }

    /** Among the keys that have answered the last step. */
    long highestPromise() {
        return Quorum.answers(List.copyOf(latest.values())).stream()
                .mapToLong(copy -> copy.vote().promised())
                .reduce(0, Math::max);
    }

    /** The third key gets a little longer. */
    @Override
    public void close() {
        fibers.start(() -> {
            fibers.sleep(2 * SLOW_MILLIS);
            over = true;
            if (Quorum.answers(List.copyOf(latest.values())).size() >= MAJORITY)
                latest.forEach((key, answer) -> onKeptUp.accept(key, answer.state() == Future.State.SUCCESS));
        });
    }

    private List<RollKey> ask(UnaryOperator<Vote> rule, Predicate<Vote> isYes) {
        Moment began = Quorum.answers(List.copyOf(latest.values())).stream()
                .filter(copy -> isYes.test(copy.vote()))
                .map(RollKey::sentAt)
                .min(Comparator.comparingLong(Moment::millis))
                .orElse(Moment.now(fibers));
        latest.replaceAll(
                (_, before) -> fibers.supply(() -> fibers.await(before).update(fibers, requests, rule)));
        List<RollKey> ayes = awaitMajority(isYes);
        if (ayes.isEmpty() || began.ageMillis() < QUICK_STEP_MILLIS) return ayes;
        // The first key may have been lost, and rebuilt without its vote, before the second voted.
        latest.replaceAll((key, voted) -> fibers.supply(() -> lookAgain(key, voted)));
        return awaitMajority(isYes);
    }

    /** A store that answers no reads must not stop a round. A conditional write shows as well that a key is unchanged. */
    private RollKey lookAgain(String key, CompletableFuture<RollKey> voted) {
        CompletableFuture<RollKey> read = fibers.supply(() -> RollKey.fetch(fibers, requests, key, seenKeys));
        if (fibers.waitFor(read, SLOW_WHEN_BUSY_MILLIS) || voted.state() != Future.State.SUCCESS)
            return fibers.await(read);
        CompletableFuture<RollKey> written = fibers.supply(() -> voted.join().writtenAgain(fibers, requests));
        fibers.waitFor(CompletableFuture.anyOf(read, written), Fibers.FOREVER);
        return fibers.await(written.state() == Future.State.SUCCESS ? written : read);
    }

    private List<RollKey> awaitMajority(Predicate<Vote> isYes) {
        List<CompletableFuture<RollKey>> answers = List.copyOf(latest.values());
        Quorum.await(fibers, answers);
        if (majority(answers, isYes).isEmpty()) answers.forEach(answer -> fibers.waitFor(answer, SLOW_MILLIS));
        return majority(answers, isYes);
    }

    private static List<RollKey> majority(List<CompletableFuture<RollKey>> answers, Predicate<Vote> isYes) {
        List<RollKey> ayes = Quorum.answers(answers).stream()
                .filter(copy -> isYes.test(copy.vote()))
                .toList();
        return ayes.size() >= MAJORITY ? ayes : List.of();
    }
}
