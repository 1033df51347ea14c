package io.sluice.node;

import io.sluice.binary.Formats;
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
 * Shows that no cluster is running on a bucket below feature level 2, before a start raises the level. A running cluster removes any odd
 * mark from its roll. Releases 0.1.0 and 0.2.0 have no roll, and go unnoticed. Safety does not rest on this check, since a node refuses
 * what it cannot read. It keeps one upgraded node from stopping all the others. For fibers only.
 */
record OldClusterCheck(Fibers fibers, Bucket bucket) {
    private static final Logger LOG = LoggerFactory.getLogger(OldClusterCheck.class);
    private static final long POLL_MILLIS = 500;

    /** Reads are counted and not time, since an outage of the store keeps the old nodes from answering too. */
    private static final int POLLS = 20;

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
            if (roll == null || roll.office().level() >= Formats.LOWEST_LEVEL) return;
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

    private static IllegalStateException inUse(List<String> nodes) {
        return new IllegalStateException(
                "some of the nodes " + nodes
                        + " still run an older release below feature level 2, which this one cannot join."
                        + " Stop every node, and then start them on this release. To upgrade with no stop from 0.4.0 or 0.5.0, first"
                        + " bring all nodes to 0.5.0 and send PUT /_cluster/feature_level with {\"level\": 2}. The bucket was not upgraded.");
    }
}
