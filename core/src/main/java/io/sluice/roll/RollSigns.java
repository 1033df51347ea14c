package io.sluice.roll;

import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Roll.Vote;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What shows a starting node that a bucket has had a roll. For fibers only. */
public final class RollSigns {
    private RollSigns() {}

    /** A key that exists, if a cluster has run here. A roll is under two keys, so any two answers will do. */
    public static Optional<String> anyKey(Fibers fibers, Requests requests) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Requests untilDone = requests.onlyWhile(() -> !done.isDone());
        List<CompletableFuture<Optional<String>>> reads = Keys.ROLL.stream()
                .map(key -> fibers.supply(() -> Optional.of(key).filter(_ -> untilDone.getStart(key, 1) != null)))
                .toList();
        try {
            Quorum.await(fibers, reads);
            // The third is the only sign if one key has been lost as well.
            reads.forEach(read -> fibers.waitFor(read, Quorum.SLOW_WHEN_BUSY_MILLIS));
            return Quorum.answers(reads).stream().flatMap(Optional::stream).findFirst();
        } finally {
            done.complete(null);
        }
    }

    /**
     * Gives a mark to each key that a release before 0.6.0 created, in the background, so that its loss does not pass for a key that never
     * was. No key is created with the mark's bytes, so one that is created again is rebuilt. See {@link RollKey}.
     */
    public static void markOldKeys(Fibers fibers, Requests requests) {
        for (String key : Keys.ROLL) {
            String mark = Keys.rollKeyBegun(key);
            var _ = fibers.run(() -> {
                if (requests.get(mark) == null && RollKey.mayHaveVoted(requests.get(key)))
                    requests.write(mark, Vote.BLANK.encode(), Condition.ABSENT);
            });
        }
    }
}
