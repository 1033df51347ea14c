package io.sluice.job.byquery;

import io.sluice.error.SluiceException;

/**
 * Finds a match whose copying ends its runner, so that it fails the job rather than end one node after another. Not thread-safe.
 *
 * <p>A runner that is killed leaves no more word than one that runs out of heap, so a count of lost runners would fail healthy jobs.
 * Instead, a runner that has taken over saves a <i>mark</i> before it computes on some matches, and removes it before it waits for
 * anything. One that finds a mark goes through those matches with a mark for each. A match is blamed only if three runners in a row were
 * lost under a mark that had it, the last two under its own.
 */
final class RunnerLosses {
    static final int MOST = 3;

    /** Each mark is a request to the store. */
    private static final int MATCHES_PER_MARK = 250;

    /** A runner is no further ahead of what it has saved: a round each that it has reported, is writing and is preparing. */
    private static final long REACH = 3L * MatchListing.PART_MATCHES;

    /** The positions from {@code from} to before {@code to}. */
    record Span(long from, long to) {
        static final Span NONE = new Span(0, 0);

        boolean has(long position) {
            return position >= from && position < to;
        }
    }

    private Span mark = Span.NONE;

    /** The mark under which the last runner was lost, unless another has come through it since. */
    private Span suspects = Span.NONE;

    private int losses;
    private long watchedUntil;
    private Runnable save = () -> {};

    /**
     * For a runner that has taken over. No other saves marks.
     *
     * @param save returns once every later runner will find this object as it is
     */
    void watchFrom(long position, Runnable save) {
        this.save = save;
        watchedUntil = position + REACH;
        if (mark.equals(Span.NONE)) return;
        losses = suspects.has(mark.from()) ? losses + 1 : 1;
        suspects = mark;
        mark = Span.NONE;
    }

    /** Call it before computing on a match. It throws if that is the one to blame. */
    void enter(long position) {
        if (position >= watchedUntil || mark.has(position)) return;
        boolean isSuspect = suspects.has(position);
        if (isSuspect && losses >= MOST)
            throw new SluiceException(
                    500,
                    "illegal_state_exception",
                    MOST
                            + " nodes in a row went away while they prepared this document's copy, so it is not tried again");
        acquit();
        long end = isSuspect ? position + 1 : (position / MATCHES_PER_MARK + 1) * MATCHES_PER_MARK;
        mark = new Span(position, suspects.from() > position ? Math.min(end, suspects.from()) : end);
        save.run();
    }

    /** Call it before waiting for anything. */
    void leave() {
        if (mark.equals(Span.NONE)) return;
        acquit();
        mark = Span.NONE;
        save.run();
    }

    private void acquit() {
        if (mark.has(suspects.from())) suspects = new Span(suspects.from() + 1, suspects.to());
    }

    record Saved(Span mark, Span suspects, int losses) {}

    void restore(Saved saved) {
        mark = saved.mark;
        suspects = saved.suspects;
        losses = saved.losses;
    }

    Saved saved() {
        return new Saved(mark, suspects, losses);
    }
}
