package io.sluice.job.byquery;

import io.sluice.binary.Encoder;
import io.sluice.catalog.Catalog;
import io.sluice.job.JobRecord;
import io.sluice.job.JobRun;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.schema.Records;
import java.util.List;

/** The heap that a node's jobs keep once their requests are answered. */
record JobRoom(MemoryBudget requests) {
    /** An order is kept as it was stored, and as text of up to two bytes a character. */
    private static final int COPIES_OF_ORDER = 3;

    /** A match with a usual id, decoded and encoded. */
    private static final int BYTES_PER_MATCH = 240;

    /** A throttled job keeps the matches for so long, and then reads its part again. */
    private static final int SECONDS_KEPT = 60;

    /** Orders stay for hours, so they must not take the room that requests and rounds need. */
    private MemoryClaim forOrder() {
        return requests.beside("jobs", requests.limitBytes() / 2).open();
    }

    /** For what a listing notes in case it loses a primary. */
    MemoryClaim forNotes() {
        return forOrder();
    }

    /** Throws a 429 unless a new job's order fits. Close it once the job has started. */
    MemoryClaim admit(byte[] order) {
        MemoryClaim claim = forOrder();
        claim.add((long) COPIES_OF_ORDER * order.length);
        return claim;
    }

    /** For a job that exists, and so cannot be refused. */
    MemoryClaim hold(QueryOrder order, List<MatchSource> sources) {
        MemoryClaim claim = forOrder();
        claim.force((long) COPIES_OF_ORDER * stored(order, sources).length);
        return claim;
    }

    /** For the views of aliases that each round of a job that exists makes anew. New jobs are refused while these fill the room. */
    MemoryClaim holdViews(QueryOrder order, List<MatchSource> sources, Catalog catalog) {
        MemoryClaim claim = forOrder();
        claim.force(InPlace.bytesOfViews(order, sources, catalog));
        return claim;
    }

    static byte[] stored(QueryOrder order, List<MatchSource> sources) {
        return MatchSource.writeAll(sources, Records.write(order, Encoder.message()))
                .toBytes();
    }

    /**
     * Waits for room to read so many matches. It yields to work under way, so that other jobs' rounds can finish.
     *
     * @param stillWanted throws to end the wait
     */
    MemoryClaim awaitFor(long matches, Runnable stillWanted) {
        MemoryClaim claim = requests.openForArrival();
        while (!claim.tryAdd(Math.min(matches * BYTES_PER_MATCH, requests.limitBytes() / 8))) {
            stillWanted.run();
            JobRun.sleep(JobMeans.RETRY_MILLIS);
        }
        return claim;
    }

    /** The first of the matches that are ahead of a job, in whole batches. */
    static List<ListedMatch> worthKeeping(List<ListedMatch> ahead, double rate, int batchSize) {
        double wanted = rate == JobRecord.Wishes.UNLIMITED
                ? ahead.size()
                : Math.ceil(rate * SECONDS_KEPT / batchSize) * batchSize;
        return List.copyOf(ahead.subList(0, (int) Math.min(ahead.size(), Math.max(1, wanted))));
    }
}
