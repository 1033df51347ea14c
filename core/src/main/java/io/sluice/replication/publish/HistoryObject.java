package io.sluice.replication.publish;

import io.sluice.blob.BlobException;
import io.sluice.blob.Requests;
import io.sluice.format.BegunMark;
import io.sluice.format.Keys;
import io.sluice.history.HistoryManifest;
import io.sluice.history.HistoryPlace;
import io.sluice.id.ShardId;
import io.sluice.runtime.Fibers;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A shard's history in the bucket, as one primary term reads and replaces it. Its list has a <i>usual</i> place and a <i>spare</i> one, which
 * takes over while the store refuses the first, or while that may yet be put back. The one with the later term counts, and of equal terms
 * the spare. The other is made blank, so that the loss of either shows. For one fiber at a time.
 */
final class HistoryObject {
    /** Shorter than what makes the controller doubt a node's way to the store. */
    private static final long PATIENCE_MILLIS = 1_000;

    private static final int LEAST_FAILURES = 3;
    private static final long OTHER_PLACE_MILLIS = 5_000;

    private final Fibers fibers;
    private final ShardId shard;
    private final long term;
    private HistoryPlace usual;
    private HistoryPlace spare;
    private HistoryManifest known = HistoryManifest.NONE;
    private boolean inSpare;

    /** From then on this term cannot go back, since the spare wins a tie. */
    private boolean sentToSpare;

    /** A reading that was cancelled may have seen only one place, and has not worked out which counts. */
    private boolean readToTheEnd;

    HistoryObject(Fibers fibers, ShardId shard, long term) {
        this.fibers = fibers;
        this.shard = shard;
        this.term = term;
        this.usual = HistoryPlace.unknown(Keys.history(shard));
        this.spare = HistoryPlace.unknown(Keys.spareHistory(shard));
    }

    /** The last that is known to be stored. */
    HistoryManifest known() {
        return known;
    }

    /** The place that this term does not use. */
    HistoryPlace other() {
        return inSpare ? usual : spare;
    }

    /** Whether there has been a list, though neither place gives it now. Release 0.4.0 left no blank, so its chapters must tell, and a loss that they show sends this term to the spare. */
    boolean isLost(Requests requests) {
        if (known.term() > 0) return false;
        if (!usual.isAbsent() || !spare.isAbsent()) return true;
        inSpare = hasChapters(requests);
        return inSpare;
    }

    /**
     * Whether there may have been a later list than the one that was read. This term then stays in that one's place, and leaves the other
     * for the later one to come back to.
     */
    boolean isOutdated(Requests requests, long publishedTerm, Function<Requests, @Nullable Boolean> missesRecords) {
        boolean outdated = known.entries().isEmpty()
                ? known.term() > 0 && (usual.content() == null || spare.content() == null) && hasChapters(requests)
                : !known.reaches(publishedTerm)
                        || unlessRefused(requests, missesRecords).orElse(false);
        if (outdated) inSpare |= known.equals(spare.content());
        return outdated;
    }

    private boolean hasChapters(Requests requests) {
        return unlessRefused(
                        requests, patient -> !patient.list(Keys.chapters(shard)).isEmpty())
                .orElse(false);
    }

    /** The change may wait, and may run again. Throws {@link CancellationException} once a later term has the history. */
    void update(Requests requests, UnaryOperator<HistoryManifest> change) {
        if (!readToTheEnd || !spare.isKnown()) read(requests);
        for (; ; read(requests)) {
            requireNoLaterTerm();
            HistoryManifest changed = change.apply(known);
            boolean inPlace = known.term() < term || known.equals((inSpare ? spare : usual).content());
            if ((changed.equals(known) && inPlace) || write(requests, changed)) break;
        }
    }

    /** Stores the list again if it has been damaged or lost, which the next term could not. */
    void check(Requests requests) {
        read(requests);
        update(requests, UnaryOperator.identity());
    }

    /** Reads the other place again. */
    HistoryPlace readOther(Requests requests) {
        briefly(requests, brief -> setOther(readUnlessRefused(other(), brief)));
        requireNoLaterTerm();
        return other();
    }

    /** It does nothing if the store refuses, or before this term has stored a list.  */
    void blankOther(Requests requests) {

        if (known.term() < term || other().isBlank() || !readOther(requests).isKnown()) return;
        briefly(
                requests,
                brief -> unlessRefused(brief, patient -> other().write(fibers, patient, HistoryManifest.NONE))
                        .ifPresent(this::setOther));
    }

    /** The history must not wait for the other place, should the store never answer for that. */
    private void briefly(Requests requests, Consumer<Requests> step) {
        long deadline = fibers.millis() + OTHER_PLACE_MILLIS;
        try {
            step.accept(requests.onlyWhile(() -> fibers.millis() < deadline));
        } catch (CancellationException e) {
            if (fibers.millis() < deadline) throw e;
        }
    }

    private void setOther(HistoryPlace place) {
        if (inSpare) usual = place;
        else spare = place;
    }

    private void requireNoLaterTerm() {
        if (Math.max(usual.term(), spare.term()) > term)
            throw new CancellationException("a later term has " + usual.key());
    }

    /** Says whether it is stored. */
    private boolean write(Requests requests, HistoryManifest next) {
        sentToSpare |= inSpare;
        inSpare = sentToSpare;
        HistoryPlace place = inSpare ? spare : usual;
        Optional<Boolean> won = unlessRefused(requests, patient -> {
            HistoryPlace written = place.write(fibers, patient, next);
            if (written == null) return false;
            if (inSpare) spare = written;
            else usual = written;
            known = Objects.requireNonNull(written.content());
            return true;
        });
        // While the start is lacking, the other place is where that may come back.
        if (won.isEmpty() && !next.lacksStart()) sentToSpare = true;
        return won.orElse(false);
    }

    /** What this term has stored stands, whatever damage or an old copy has put in its place. */
    private void read(Requests requests) {
        readToTheEnd = false;
        spare = spare.read(fibers, requests);
        // An earlier term may be moving the list, and so have had it in neither place when that was read.
        for (HistoryPlace before = null; !spare.equals(before); spare = spare.read(fibers, requests)) {
            before = spare;
            usual = readUnlessRefused(usual, requests);
        }
        boolean spareCounts = spare.term() > 0 && spare.term() >= usual.term();
        if (known.term() < term) {
            known = Objects.requireNonNullElse((spareCounts ? spare : usual).content(), HistoryManifest.NONE);
            boolean usualIsLost = usual.content() == null && !(usual.isAbsent() && spare.isAbsent());
            inSpare = spareCounts ? known.lacksStart() : usualIsLost;
        }
        inSpare |= sentToSpare || !usual.isKnown();
        readToTheEnd = true;
    }

    private HistoryPlace readUnlessRefused(HistoryPlace place, Requests requests) {
        return unlessRefused(requests, patient -> place.read(fibers, patient))
                .orElse(HistoryPlace.unknown(place.key()));
    }

    /** Empty if the store fails it both before and after it has taken another write, so that an outage is waited out. */
    private <T> Optional<T> unlessRefused(Requests requests, Function<Requests, @Nullable T> request) {
        for (boolean storeWorks = false; ; storeWorks = true) {
            long deadline = fibers.millis() + PATIENCE_MILLIS;
            try {
                return Optional.ofNullable(request.apply(
                        requests.givingUp((_, failures) -> failures >= LEAST_FAILURES && fibers.millis() >= deadline)));
            } catch (BlobException _) {
                if (storeWorks) return Optional.empty();
                BegunMark.store(requests, shard);
                var _ = BegunMark.exists(requests, shard);
            }
        }
    }
}
