package io.sluice.catalog;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Fibers;

/**
 * Room for whole attachments on their way from one place in a bucket to another: in a snapshot's record, or to a follower. They may have
 * 64 MB, so such work takes turns. All of a node's instances share one account. For fibers only.
 */
public final class CopyRoom {
    private static final long LOOK_AGAIN_MILLIS = 50;

    private final Fibers fibers;
    private final MemoryBudget budget;
    private final long sharedBytes;

    /** @param requests the node's budget for those */
    public CopyRoom(Fibers fibers, MemoryBudget requests) {
        this.fibers = fibers;
        // One copy alone may have whatever the node can spare.
        this.budget = requests.beside("copies", 2 * requests.limitBytes());
        this.sharedBytes = requests.limitBytes() / 3 * 2;
    }

    /** An empty claim. */
    public MemoryClaim open() {
        return budget.open();
    }

    /** As {@link #await}, with a new claim. */
    public MemoryClaim take(long bytes, long patienceMillis) {
        MemoryClaim claim = open();
        await(claim, bytes, patienceMillis);
        return claim;
    }

    /** Adds to an empty claim once there is room, and throws a 429 if there is none in time. */
    public void await(MemoryClaim claim, long bytes, long patienceMillis) {
        long startMillis = fibers.millis();
        while (bytes > 0 && !(mayGoBeside(budget.usedBytes(), bytes) && claim.tryAdd(bytes))) {
            if (fibers.millis() - startMillis >= patienceMillis)
                throw SluiceException.rejected("this node's heap has had no room for the " + (bytes >> 20)
                        + " MB that it takes to copy sets of synonyms, search templates and ranking models");
            fibers.sleep(LOOK_AGAIN_MILLIS);
        }
    }

    private boolean mayGoBeside(long otherBytes, long bytes) {
        return otherBytes == 0 || otherBytes + bytes <= sharedBytes;
    }
}
