package io.sluice.blob;

import io.sluice.error.Failures;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One try of a request, with the hedges that it gets if it is slow. */
final class Attempt<T> {
    private static final int MAX_HEDGES = 4;
    private static final long MOST_BYTES_TWICE = 256 << 10;

    record Try<T>(CompletableFuture<T> answer, CompletableFuture<Long> tookMillis) {}

    private final Sender sender;
    private final Fibers fibers;
    private final StoreRequest storeRequest;
    private final Function<BlobStore, CompletableFuture<T>> request;
    private final @Nullable Hedge<T> hedge;
    private final boolean hot;
    private final Pace pace;
    private final List<Try<T>> tries = new ArrayList<>();
    private final List<CompletableFuture<T>> looks = new ArrayList<>();
    private @Nullable Try<T> earlier;
    private int hedges;
    private long hedgeAt = Fibers.FOREVER;
    private boolean looksNext;
    private boolean sentAgain;

    /** @param hot whether the store seems to refuse this key and not the node, whose other requests must then not slow down */
    Attempt(
            Sender sender,
            StoreRequest storeRequest,
            Function<BlobStore, CompletableFuture<T>> request,
            @Nullable Hedge<T> hedge,
            boolean hot) {
        this.sender = sender;
        this.fibers = sender.fibers();
        this.storeRequest = storeRequest;
        this.request = request;
        this.hedge = hedge;
        this.hot = hot;
        this.pace = sender.budget().paceOf(storeRequest, hot);
    }

    /**
     * The finished request, or null if it ran out of time.
     *
     * @param pacedSince when the request was first tried, or null for one that must leave together with others
     * @param overdue the last attempt's try, whose answer still counts. It takes this one's if that runs out of time too
     */
    @Nullable
    CompletableFuture<T> run(long patience, @Nullable Long pacedSince, TimedOutTry<T> overdue) {
        sender.checkWanted();
        if (sender.priority() != Priority.URGENT || pacedSince == null) return runInTurn(patience, pacedSince, overdue);
        Runnable leave = sender.budget().urgentLines().enter(storeRequest.key(), pacedSince, sender::checkWanted);
        try {
            return runInTurn(patience, pacedSince, overdue);
        } finally {
            leave.run();
        }
    }

    private @Nullable CompletableFuture<T> runInTurn(long patience, @Nullable Long pacedSince, TimedOutTry<T> overdue) {
        sender.budget()
                .acquire(sender.priority(), sender.transfer().number, storeRequest.requests(), sender::checkWanted);
        try {
            // Hot keys go round in turn. If the oldest kept its place, it would take every turn.
            if (hot) pace.awaitTurn(true, fibers.millis(), sender::checkWanted);
            else if (pacedSince != null)
                pace.awaitTurn(
                        sender.priority() == Priority.URGENT && !storeRequest.isDownload(),
                        pacedSince,
                        sender::checkWanted);
            long start = fibers.millis();
            earlier = overdue.take();
            CompletableFuture<T> late = answer();
            if (late != null) return late;
            tries.add(issueTry());
            if (hedge != null && !sender.budget().underPressure())
                hedgeAt = start + hedge.policy().onSent(storeRequest.bytes());
            for (long left; (left = patience - (fibers.millis() - start)) > 0; ) {
                awaitAny(Math.min(left, hedgeAt - fibers.millis()));
                CompletableFuture<T> answer = answer();
                if (answer != null) {
                    // The others are left to finish: cancelling them would close good connections.
                    tries.clear();
                    looks.clear();
                    overdue.keep(earlier);
                    earlier = null;
                    return answer;
                }
                sender.checkWanted();
                if (hedge != null && fibers.millis() >= hedgeAt) sendHedge(hedge);
            }
            // Two downloads would write the same bytes, and two large uploads would share a link that is slow already.
            if (!storeRequest.isDownload() && storeRequest.bytes() <= MOST_BYTES_TWICE)
                overdue.keep(tries.removeFirst());
            return null;
        } finally {
            underWay().forEach(sent -> sent.cancel(true));
            sender.budget().release(sender.priority());
        }
    }

    private void awaitAny(long millis) {
        CompletableFuture<Long> endedAt = CompletableFuture.anyOf(underWay().toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> fibers.millis());
        if (fibers.waitFor(endedAt, Math.min(millis, Sender.WANTED_CHECK_MILLIS)))
            sender.budget().urgentLines().onResumed(fibers.millis() - endedAt.join());
    }

    private Stream<CompletableFuture<T>> underWay() {
        return Stream.concat(
                Stream.concat(Stream.ofNullable(earlier), tries.stream()).map(Try::answer), looks.stream());
    }

    /** A definite answer, a look that found the write, or the failure of the last try that was under way. */
    private @Nullable CompletableFuture<T> answer() {
        Try<T> late = earlier;
        if (late != null && late.answer().isDone()) {
            earlier = null;
            if (note(late)) return late.answer();
        }
        for (Iterator<CompletableFuture<T>> each = looks.iterator(); each.hasNext(); ) {
            CompletableFuture<T> look = each.next();
            if (hedge == null || !look.isDone()) continue;
            each.remove();
            note(look);
            boolean found = !look.isCompletedExceptionally();
            hedge.policy().onLooked(found);
            if (found) return look;
            if (sentAgain || hedges == MAX_HEDGES) continue;
            looksNext = false;
            hedgeAt = fibers.millis();
        }
        for (Iterator<Try<T>> each = tries.iterator(); each.hasNext(); ) {
            Try<T> sent = each.next();
            if (!sent.answer().isDone()) continue;
            each.remove();
            if (note(sent) || tries.isEmpty()) return sent.answer();
        }
        return null;
    }

    private void sendHedge(Hedge<T> how) {
        Hedging policy = how.policy();
        if (hedges++ == 0) looksNext = how.look() != null && policy.looksFirst();
        hedgeAt = hedges == MAX_HEDGES ? Fibers.FOREVER : fibers.millis() + policy.gapMillis(storeRequest.bytes());
        if (sender.budget().underPressure() || !policy.onSlow()) return;
        sender.budget().charge(1);
        if (looksNext && how.look() != null) {
            looks.add(issue(how.look()));
        } else {
            tries.add(issueTry());
            sentAgain = true;
            looksNext = true;
        }
    }

    private Try<T> issueTry() {
        long due = fibers.millis() + storeRequest.bytes() / Sender.SLOW_BYTES_PER_MILLI;
        CompletableFuture<T> sent = issue(request);
        // Timed where it ends, since a busy node's fibers run late.
        return new Try<>(sent, sent.handle((_, _) -> Math.max(0, fibers.millis() - due)));
    }

    private CompletableFuture<T> issue(Function<BlobStore, CompletableFuture<T>> call) {
        sender.health().onSent(sender.priority());
        return call.apply(sender.store());
    }

    private boolean note(Try<T> finished) {
        boolean definite = note(finished.answer());
        if (definite && sender.priority() == Priority.URGENT)
            sender.health().latencyOf(storeRequest).onAnswer(fibers.await(finished.tookMillis()));
        return definite;
    }

    /** Learns from a finished request, and says whether its answer was definite. */
    private boolean note(CompletableFuture<?> finished) {
        BlobException failure = finished.isCompletedExceptionally()
                        && Failures.unwrap(finished.exceptionNow()) instanceof BlobException e
                ? e
                : null;
        if (failure != null && failure.kind() == BlobException.Kind.THROTTLED) {
            sender.budget().onAnswer(sender.priority(), true);
            sender.budget().onRefused(hot);
            pace.onRefused();
        } else if (failure == null || failure.isDefinite()) {
            sender.budget().onAnswer(sender.priority(), false);
            pace.onAdmitted();
        }
        if (failure == null || failure.kind() != BlobException.Kind.UNKNOWN)
            sender.health().onAnswered(sender.priority());
        return failure == null || failure.isDefinite();
    }
}
