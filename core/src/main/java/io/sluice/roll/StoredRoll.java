package io.sluice.roll;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Roll;
import io.sluice.format.Roll.Version;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Roll} in the bucket. All the nodes depend on it, so it is kept under three keys, any one of which may fail. Each
 * version has the next serial number, a key goes to the first that brings it a number, and the roll is the version that two keys
 * have. So a read sees every change that was won before it, and of two changes to one version only one wins. For fibers only.
 */
public final class StoredRoll {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRoll.class);

    private static final int MAJORITY = 2;

    /** A key that takes longer is not waited for, if the others can do without it. */
    private static final long SLOW_MILLIS = 250;

    /** On a store that refuses requests, a third read would only compete with the other two. */
    private static final long SLOW_WHEN_BUSY_MILLIS = 1_000;

    private record Copy(String key, Version version, BlobStore.Condition unchanged, Moment sentAt) {
        static Copy of(String key, BlobStore.Blob blob, Moment sentAt) {
            return new Copy(key, Version.decode(blob.bytes()), new BlobStore.Condition.Matches(blob.etag()), sentAt);
        }
    }

    /** What a read found. */
    public static final class Found {
        private final Version version;
        private final List<Copy> copies;

        private Found(Version version, List<Copy> copies) {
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
                    .map(Copy::sentAt)
                    .min(Comparator.comparingLong(Moment::millis))
                    .orElseThrow();
        }
    }

    private final Fibers fibers;

    /** A read begins with the two that served the last, so a key that fails delays it only once. */
    private List<String> preferred = Keys.ROLL;

    private final Set<String> failing = new HashSet<>();

    /** So that a change outranks this node's earlier ones that were left half made. */
    private long lastRevision;

    public StoredRoll(Fibers fibers) {
        this.fibers = fibers;
    }

    public Found read(Requests requests) {
        while (true) {
            List<Copy> copies = readEnough(requests);
            List<Copy> agreeing = agreeing(copies);
            if (!agreeing.isEmpty()) {
                preferred = Stream.concat(agreeing.stream().map(Copy::key), Keys.ROLL.stream())
                        .distinct()
                        .toList();
                return new Found(agreeing.getFirst().version(), agreeing);
            }
            Version newest = newest(copies);
            // A change may be half made, and a later reader must not miss what this one acts on.
            if (newest.roll() == null || spread(requests, newest, copies)) return new Found(newest, copies);
        }
    }

    /** False if another node has changed it since. Readers may have seen this one even so. */
    public boolean replace(Requests requests, Found found, Roll next) {
        Version base = found.version;
        boolean onlyMarks = next.equals(base.roll() == null ? null : base.roll().challenged(next.challenge()));
        if (!onlyMarks) lastRevision = Math.max(lastRevision, base.revision()) + 1;
        long revision = onlyMarks ? base.revision() : lastRevision;
        return spread(requests, new Version(base.serial() + 1, revision, next), found.copies);
    }

    /** Two copies at least, and the third if those differ and it comes soon. */
    private List<Copy> readEnough(Requests requests) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Requests untilDone = requests.onlyWhile(() -> !done.isDone());
        List<String> keys = preferred;
        List<CompletableFuture<Copy>> reads = new ArrayList<>();
        try {
            for (String key : keys.subList(0, MAJORITY)) reads.add(fibers.supply(() -> fetch(untilDone, key)));
            fibers.waitFor(
                    CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)),
                    requests.areScarce() ? SLOW_WHEN_BUSY_MILLIS : SLOW_MILLIS);
            if (agreeing(answers(reads)).isEmpty()) reads.add(fibers.supply(() -> fetch(untilDone, keys.getLast())));
            while (answers(reads).size() < MAJORITY) awaitAnother(reads);
            if (agreeing(answers(reads)).isEmpty()) reads.forEach(read -> fibers.waitFor(read, SLOW_MILLIS));
            return answers(reads);
        } finally {
            done.complete(null);
        }
    }

    private Copy fetch(Requests requests, String key) {
        Moment firstSentAt = Moment.now(fibers);
        Requests.Dated<BlobStore.Blob> read = requests.getDated(key);
        return read == null
                ? new Copy(key, Version.NONE, BlobStore.Condition.ABSENT, firstSentAt)
                : Copy.of(key, read.value(), read.sentAt());
    }

    /** Two copies of one roll, or none. */
    private static List<Copy> agreeing(List<Copy> copies) {
        for (Copy copy : copies) {
            List<Copy> same = copies.stream()
                    .filter(other -> other.version().equals(copy.version()))
                    .toList();
            if (same.size() >= MAJORITY && copy.version().roll() != null) return same;
        }
        return List.of();
    }

    /**
     * Of copies that all differ. Two changes that have won a key each are settled by a further number. Either may have won the
     * third key too, so it goes to the later revision: to undo that would bring back old names and orders, and to undo a mark is
     * what its writer would have done next.
     */
    private static Version newest(List<Copy> copies) {
        List<Version> versions = copies.stream()
                .map(Copy::version)
                .sorted(Comparator.comparingLong(Version::serial)
                        .thenComparingLong(Version::revision)
                        .reversed())
                .toList();
        Version first = versions.getFirst();
        return first.serial() == versions.get(1).serial()
                ? new Version(first.serial() + 1, first.revision(), first.roll())
                : first;
    }

    /** Whether two keys have come to have it, and the third has no rival: a reader that met that one may be putting it in place. */
    private boolean spread(Requests requests, Version version, List<Copy> known) {
        CompletableFuture<Boolean> won = new CompletableFuture<>();
        CompletableFuture<Void> over = new CompletableFuture<>();
        Requests untilOver = requests.onlyWhile(() -> !over.isDone());
        Map<String, CompletableFuture<Boolean>> byKey = new LinkedHashMap<>();
        for (String key : Keys.ROLL) {
            Supplier<Copy> present = () -> known.stream()
                    .filter(copy -> copy.key().equals(key))
                    .findFirst()
                    .orElseGet(() -> fetch(untilOver, key));
            CompletableFuture<Boolean> vote =
                    fibers.supply(() -> store(untilOver, present.get(), version, version.serial()));
            byKey.put(key, vote);
            // A loser's copy must not stay, or it could pass for the winner's when another key fails.
            var _ = fibers.run(() -> {
                if (!fibers.await(vote) && fibers.await(won))
                    store(untilOver, fetch(untilOver, key), version, version.serial() + 1);
            });
        }
        try {
            List<Boolean> votes = count(List.copyOf(byKey.values()));
            won.complete(Collections.frequency(votes, true) >= MAJORITY);
            return !votes.contains(false);
        } finally {
            won.complete(false);
            fibers.start(() -> {
                fibers.sleep(SLOW_MILLIS);
                over.complete(null);
                if (won.join()) byKey.forEach(this::noteOutcome);
            });
        }
    }

    /** Two votes, and the third if it comes soon. */
    private List<Boolean> count(List<CompletableFuture<Boolean>> votes) {
        while (answers(votes).size() < MAJORITY) awaitAnother(votes);
        votes.forEach(vote -> fibers.waitFor(vote, SLOW_MILLIS));
        return answers(votes);
    }

    /** Replaces any copy with a serial number {@code below} that one, and says whether the key then has this version. */
    private static boolean store(Requests requests, Copy known, Version version, long below) {
        Copy present = known;
        while (present.version().serial() < below && !present.version().equals(version)) {
            if (!(requests.write(known.key(), version.encode(), present.unchanged())
                    instanceof Requests.Outcome.Lost lost)) return true;
            present = Copy.of(known.key(), lost.stored(), known.sentAt());
        }
        return present.version().equals(version);
    }

    private void noteOutcome(String key, CompletableFuture<Boolean> vote) {
        if (vote.state() == Future.State.SUCCESS) failing.remove(key);
        else if (failing.add(key))
            LOG.warn("the store fails the key [{}] or is slow with it. The roll's two other copies stand in", key);
    }

    private static <T> List<T> answers(List<CompletableFuture<T>> requests) {
        return requests.stream()
                .filter(request -> request.state() == Future.State.SUCCESS)
                .map(CompletableFuture::join)
                .toList();
    }

    /** Throws once so many have failed that the rest are no majority. */
    private <T> void awaitAnother(List<CompletableFuture<T>> requests) {
        List<CompletableFuture<T>> failed = requests.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .toList();
        if (requests.size() - failed.size() < MAJORITY) fibers.await(failed.getFirst());
        CompletableFuture<?>[] pending =
                requests.stream().filter(request -> !request.isDone()).toArray(CompletableFuture<?>[]::new);
        fibers.waitFor(CompletableFuture.anyOf(pending), Fibers.FOREVER);
    }
}
