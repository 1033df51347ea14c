package io.sluice.node;

import io.sluice.binary.Formats;
import io.sluice.runtime.Fibers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this release's format out of a bucket until every running node can read it. Safety does not rest on this, since a node
 * refuses what it cannot read. It keeps one upgraded node from stopping all the others. For fibers only.
 *
 * @param announced the newest format that each running node reads, or empty if the coordinator does not answer. It blocks.
 */
record FormatGate(Fibers fibers, Supplier<Optional<Map<String, Integer>>> announced) {
    private static final Logger LOG = LoggerFactory.getLogger(FormatGate.class);
    /** Twice the time for which the coordinator still lists a node that was killed. */
    private static final long PATIENCE_MILLIS = 8_000;

    /** A coordinator that has just started lists nobody, and running nodes take this long at most to return to it. */
    private static final long RETURN_MILLIS = 15_000;

    private static final long POLL_MILLIS = 500;
    private static final int POLLS_PER_WARNING = 20;

    /** Throws if an older node is running. Only a bucket that such a node may be using is worth waiting for the coordinator. */
    void pass(boolean bucketIsInUse) {
        long deadline = fibers.millis() + PATIENCE_MILLIS;
        long clearSince = fibers.millis();
        if (bucketIsInUse) LOG.info("the bucket is upgraded once no older node has run for {} ms", RETURN_MILLIS);
        for (int polls = 0; ; polls++) {
            Optional<List<String>> older = fibers.call(announced::get).map(FormatGate::older);
            boolean clear = older.map(List::isEmpty).orElse(!bucketIsInUse);
            if (!clear) clearSince = fibers.millis();
            if (clear) {
                if (!bucketIsInUse || fibers.millis() - clearSince >= RETURN_MILLIS) return;
                deadline = fibers.millis() + PATIENCE_MILLIS;
            } else if (older.isEmpty()) {
                if (polls % POLLS_PER_WARNING == 0)
                    LOG.warn(
                            "waiting for the coordinator, to see that no older node is running before the bucket is upgraded");
                deadline = fibers.millis() + PATIENCE_MILLIS;
            } else if (fibers.millis() >= deadline) {
                throw new IllegalStateException("the nodes " + older.get()
                        + " run an older release, which cannot read format " + Formats.CURRENT
                        + ". Stop every node, and then start them on this release. Nothing was changed.");
            }
            fibers.sleep(POLL_MILLIS);
        }
    }

    private static List<String> older(Map<String, Integer> formats) {
        return formats.entrySet().stream()
                .filter(node -> node.getValue() < Formats.CURRENT)
                .map(Map.Entry::getKey)
                .toList();
    }
}
