package io.sluice.roll;

import static io.sluice.roll.Quorum.MAJORITY;
import static io.sluice.roll.Quorum.QUICK_STEP_MILLIS;
import static io.sluice.roll.Quorum.SLOW_MILLIS;
import static io.sluice.roll.Quorum.SLOW_WHEN_BUSY_MILLIS;
import static io.sluice.roll.Quorum.answers;

import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Roll;
import io.sluice.format.Roll.Version;
import io.sluice.format.Roll.Vote;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Roll} in the bucket. All the nodes depend on it, so it is kept under three keys, any one of which may fail. They
 * act as one register with compare-and-set, in the manner of CASPaxos: a change is a {@link Round}, and the roll is the newest
 * version that two keys have accepted. {@code model/roll.pml} checks the rules. For fibers only.
 */
public final class StoredRoll {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRoll.class);

    /** An idle cluster needs only two keys, and would not notice that the third is damaged or gone. */
    private static final int READS_PER_MENDING = 30;

    /** What a read found. */
    public static final class Found {
        private final Version version;
        private final List<RollKey> copies;

        private Found(Version version, List<RollKey> copies) {
            this.version = version;
            this.copies = copies;
        }

        /** Null if the bucket has none, or only damaged ones. */
        public @Nullable Roll roll() {
            return version.roll();
        }

        /** No change that was won before this moment is missing. */
        public Moment at() {
            return copies.stream()
                    .map(RollKey::sentAt)
                    .min(Comparator.comparingLong(Moment::millis))
                    .orElseThrow();
        }
    }

    private final Fibers fibers;

    /** A read begins with the two that served the last, so a key that fails delays it only once. */
    private List<String> preferred = Keys.ROLL;

    private final Set<String> failing = new HashSet<>();
    private final SeenKeys seenKeys = new SeenKeys();
    private long readCount;

    /** The highest promise that a bid has met. It may be under the key that reads leave out. */
    private long outbidBy;

    /** The last version that this node has found under two keys, or has written to them. */
    private @Nullable Version lastAgreed;

    public StoredRoll(Fibers fibers) {
        this.fibers = fibers;
    }

    public Found read(Requests requests) {
        while (true) {
            boolean knewAllKeys = seenKeys.allExisted();
            Version agreedBefore = lastAgreed;
            List<RollKey> copies = readEnough(requests);
            List<RollKey> agreeing = agreeing(copies);
            if (!agreeing.isEmpty()) {
                preferred = Stream.concat(agreeing.stream().map(RollKey::key), Keys.ROLL.stream())
                        .distinct()
                        .toList();
                Version agreed = agreeing.getFirst().vote().accepted();
                Found found = new Found(agreed, agreeing);
                boolean isRepeated = agreed.equals(agreedBefore);
                lastAgreed = agreed;
                // The first key may have been lost, and rebuilt without its vote, before the second was read.
                if (!isRepeated && found.at().ageMillis() >= QUICK_STEP_MILLIS) continue;
                if (++readCount % READS_PER_MENDING == 0) passOn(requests, agreed, copies);
                return found;
            }
            // The next read knows the missing key for lost, and rebuilds it.
            if (!knewAllKeys && copies.stream().anyMatch(RollKey::isMissing) && seenKeys.allExisted()) continue;
            Version settled = settle(requests, copies);
            if (settled != null) return new Found(settled, copies);
        }
    }

    /** False if another node has changed it since, or is trying to. This change may take effect even so. */
    public boolean replace(Requests requests, Found found, Roll next) {
        return change(requests, found, next) != null;
    }

    /** The same, but returns what the keys then hold, or null. A change that starts from that needs no read, unless another came between. */
    public @Nullable Found change(Requests requests, Found found, Roll next) {
        try (Round round = new Round(fibers, requests, found.copies, seenKeys, this::noteOutcome)) {
            Version present = prepare(round, requests, found.copies);
            if (present == null) return null;
            if (Objects.equals(present.roll(), found.roll())) {
                Version changed = new Version(present.ballot(), next);
                List<RollKey> takers = round.takersOf(changed);
                if (takers.isEmpty()) return null;
                lastAgreed = changed;
                return new Found(changed, takers);
            }
            // That change may be half made, and would then stand in the way of every later try without ever being read.
            round.offer(present);
            return null;
        }
    }

    /** A change may be half made, and a later reader must not miss what this one acts on. Null if another node came between. */
    private @Nullable Version settle(Requests requests, List<RollKey> copies) {
        Vote furthest = furthest(copies);
        Version newest = furthest.accepted();
        if (newest.ballot() == 0) return newest;
        if (furthest.promised() == newest.ballot()) return passOn(requests, newest, copies) ? newest : null;
        try (Round round = new Round(fibers, requests, copies, seenKeys, this::noteOutcome)) {
            Version present = prepare(round, requests, copies);
            return present != null && round.offer(present) ? present : null;
        }
    }

    private boolean passOn(Requests requests, Version version, List<RollKey> known) {
        try (Round round = new Round(fibers, requests, known, seenKeys, this::noteOutcome)) {
            return round.offer(version);
        }
    }

    /** The roll that a change must start from, under a new ballot that is this node's alone. Null if it was outbid. */
    private @Nullable Version prepare(Round round, Requests requests, List<RollKey> known) {
        Vote seen = furthest(known);
        long next = Math.max(seen.promised(), outbidBy) + 1;
        long ballot = Math.max(next, seenKeys.leastBallot());
        // A round is under way. Hundreds of nodes may undo one mark, and none would finish if each outbid the last at
        // once.
        if (next > seen.accepted().ballot() + 1)
            fibers.sleep(fibers.random().nextLong(slowMillis(requests), 2 * slowMillis(requests)));
        List<RollKey> promised = round.bid(ballot);
        outbidBy = round.highestPromise();
        return promised.isEmpty()
                ? null
                : new Version(ballot, furthest(promised).accepted().roll());
    }

    /** Two copies at least, and the third if those differ and it comes soon. */
    private List<RollKey> readEnough(Requests requests) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Requests untilDone = requests.onlyWhile(() -> !done.isDone());
        List<String> keys = preferred;
        List<CompletableFuture<RollKey>> reads = new ArrayList<>();
        try {
            for (String key : keys.subList(0, MAJORITY))
                reads.add(fibers.supply(() -> RollKey.fetch(fibers, untilDone, key, seenKeys)));
            fibers.waitFor(CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)), slowMillis(requests));
            if (agreeing(answers(reads)).isEmpty())
                reads.add(fibers.supply(() -> RollKey.fetch(fibers, untilDone, keys.getLast(), seenKeys)));
            Quorum.await(fibers, reads);
            if (agreeing(answers(reads)).isEmpty()) reads.forEach(read -> fibers.waitFor(read, SLOW_MILLIS));
            return answers(reads);
        } finally {
            done.complete(null);
        }
    }

    private static long slowMillis(Requests requests) {
        return requests.areScarce() ? SLOW_WHEN_BUSY_MILLIS : SLOW_MILLIS;
    }

    /** Two copies of one roll, or none. */
    private static List<RollKey> agreeing(List<RollKey> copies) {
        for (RollKey copy : copies) {
            Version version = copy.vote().accepted();
            List<RollKey> same = copies.stream()
                    .filter(other -> other.vote().accepted().equals(version))
                    .toList();
            if (same.size() >= MAJORITY && version.roll() != null) return same;
        }
        return List.of();
    }

    private static Vote furthest(List<RollKey> copies) {
        return RollKey.furthest(copies.stream().map(RollKey::vote).toList());
    }

    private void noteOutcome(String key, boolean keptUp) {
        if (keptUp) failing.remove(key);
        else if (failing.add(key))
            LOG.warn("the store fails the key [{}] or is slow with it. The roll's two other copies stand in", key);
    }
}
