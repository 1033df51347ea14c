package io.sluice.search.view;

import io.sluice.error.SluiceException;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.SearchContext;
import org.jspecify.annotations.Nullable;

/**
 * How far a scroll has come. A request names the last page that its client has, so one whose answer was lost gets the same page again.
 * Not thread-safe.
 */
final class ScrollPosition {
    /** More than any client retries. A program that keeps sending one id must not loop for ever. */
    private static final int MAX_REPEATS = 10;

    private long latest = 1;
    private long previous = -1;
    private int repeats;
    private boolean secondHasLeft;
    private @Nullable Hit endOfLatest;
    private @Nullable Hit endOfPrevious;

    ScrollPosition(@Nullable Hit endOfFirst) {
        this.endOfLatest = endOfFirst;
    }

    /**
     * The last hit of that page, or a 404 if its successor cannot be made. The first id is good only until the second page
     * has left for its client: some programs send it for every page, and nothing tells their request for the third from a retry.
     */
    @Nullable
    Hit endOf(long page) {
        if (page == latest) return endOfLatest;
        if (page == previous && (page > 1 || !secondHasLeft) && repeats < MAX_REPEATS) return endOfPrevious;
        throw usedUp();
    }

    /** Lets the second page leave for its client, or throws a 404 if it has before. An empty one may leave any number of times. */
    void releaseSecond() {
        if (secondHasLeft) throw usedUp();
        secondHasLeft = latest > 1;
    }

    private static SluiceException usedUp() {
        return new SluiceException(
                404,
                SearchContext.Lease.MISSING,
                "this scroll id has been used already, and the scroll has moved on. Send the [_scroll_id] of the latest"
                        + " page each time. If that page was lost, start the scroll again.");
    }

    /** Notes that the page after that one was made, and ends with that hit. */
    void madeAfter(long page, Hit end) {
        if (page != latest) {
            repeats++;
            return;
        }
        endOfPrevious = endOfLatest;
        endOfLatest = end;
        repeats = 0;
        previous = latest;
        latest++;
    }
}
