package io.sluice.job.byquery;

import io.sluice.write.JobCounts;
import io.sluice.write.message.Addressing;
import io.sluice.write.route.WriteRouter.Item;
import java.util.List;

/** What a job does to its matches. One thread at a time calls it, and may wait in it. */
interface MatchAction {
    /**
     * The write for the match at a position.
     *
     * @param views what its primary must find unchanged. They are the same for all writes of a round to one index
     */
    record PlacedWrite(long position, Item item, List<Addressing.View> views) {}

    /**
     * The writes for some matches, by position.
     *
     * @param matches how many of the first it covers. It may end before one that {@code max_docs} may not need
     * @param unwritten counts the matches that need no write or can have none
     * @param readBytes of the sources that were read for it
     */
    record WriteRound(int matches, List<PlacedWrite> writes, JobCounts unwritten, long readBytes) {
        long shards() {
            return writes.stream().map(write -> write.item().shard()).distinct().count();
        }

        long costBytes() {
            return readBytes
                    + writes.stream()
                            .map(write -> write.item().operation())
                            .mapToLong(TalliedWrites::costInAStep)
                            .sum();
        }
    }

    static MatchAction of(JobMeans means, MatchIndices places, JobProgress progress) {
        return places.order().copy() == null
                ? new InPlace(means, places.order(), places)
                : new Copying(means, places, progress);
    }

    /** It writes no document, so it can be called again after a failure that {@link JobMeans#passes}. */
    WriteRound prepare(List<ListedMatch> matches, long firstPosition);
}
