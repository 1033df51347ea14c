package io.sluice.node;

import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.runtime.Fibers;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this release's format out of a bucket on which release 0.3.0 is running, whose nodes remove any odd mark from their roll.
 * Safety does not rest on this, since a node refuses what it cannot read. It keeps one upgraded node from stopping all the others.
 * For fibers only.
 */
record FormatGate(Fibers fibers, Bucket bucket) {
    /** Of that release. Earlier ones have no such roll, and later ones have feature levels. */
    static final int FORMAT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(FormatGate.class);
    static final long POLL_MILLIS = 500;

    /** Reads are counted and not time, since an outage of the store keeps the old nodes from answering too. */
    static final int POLLS = 20;

    /** Once or twice, a late write of a node that has died may remove a mark. */
    private static final int ANSWERS_NEEDED = 3;

    /** Throws if an older node is running. Many nodes may ask at once, so each watches whichever mark is there. */
    void pass() {
        LOG.info("the bucket is upgraded once no older node has run for {} ms", POLLS * POLL_MILLIS);
        StoredRoll stored = new StoredRoll(fibers);
        Requests requests = bucket.requests(Priority.URGENT, () -> true);
        long mark = 0;
        int answers = 0;
        for (int stayed = 0; stayed < POLLS; fibers.sleep(POLL_MILLIS)) {
            StoredRoll.Found found = stored.read(requests);
            Roll roll = found.roll();
            if (roll == null || !roll.predatesOffice()) return;
            if (mark != 0 && roll.challenge() == mark) {
                stayed++;
                continue;
            }
            if (mark != 0 && ++answers == ANSWERS_NEEDED)
                throw inUse(roll.liveEntries().stream().map(Roll.Entry::name).toList());
            stayed = 0;
            mark = roll.challenge();
            if (mark % 2 == 0) {
                long own = fibers.random().nextLong() | 1;
                mark = stored.replace(requests, found, roll.challenged(own)) ? own : 0;
            }
        }
    }

    static IllegalStateException inUse(List<String> nodes) {
        return new IllegalStateException("some of the nodes "
                + nodes
                + " still run an older release, which cannot read this one's format."
                + " Stop every node, and then start them on this release. The bucket was not upgraded.");
    }
}
