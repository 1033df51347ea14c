package io.sluice.search.gather;

import io.sluice.error.SluiceException;
import io.sluice.runtime.Moment;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.ShardRef;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a search found.
 *
 * @param page the hits to show, all fetched
 * @param aggregations each node's part
 * @param sources in the order of their ranks
 */
public record Gathered(
        long total,
        float maxScore,
        List<Hit> page,
        List<byte[]> aggregations,
        List<Source> sources,
        List<Missing> missing,
        boolean timedOut) {
    /** The checkpoint that answered for a shard. Its age keeps growing. */
    public record Source(ShardRef shard, String node, NodeAnswer.Served served, Moment sent) {
        public long ageMillis() {
            return Math.max(0, served.ageOnArrivalMillis() + sent.ageMillis());
        }

        /** With the other's proof, if that is a younger one of the same checkpoint. */
        Source renewedBy(Source other) {
            if (!other.served.checkpoint().equals(served.checkpoint()) || other.ageMillis() >= ageMillis()) return this;
            return new Source(shard, node, served.withAgeOnArrival(other.served.ageOnArrivalMillis()), other.sent);
        }

        public ShardRef pinned() {
            return shard.pinnedTo(node, served.checkpoint());
        }
    }

    public record Missing(ShardRef shard, SluiceException failure) {}

    public Gathered withTotal(long known) {
        return new Gathered(known, maxScore, page, aggregations, sources, missing, timedOut);
    }

    Gathered withSources(List<Source> renewed) {
        return new Gathered(total, maxScore, page, aggregations, renewed, missing, timedOut);
    }

    public Gathered withMissing(List<Missing> all) {
        return new Gathered(total, maxScore, page, aggregations, sources, all, timedOut);
    }

    public Gathered withPage(List<Hit> fetched) {
        return new Gathered(total, maxScore, fetched, aggregations, sources, missing, timedOut);
    }

    /** The indices that answered, each with the aggregated fields that all its shards reported as unmapped. */
    public SequencedMap<IndexRef, Set<String>> unmappedByIndex() {
        SequencedMap<IndexRef, Set<String>> indices = new LinkedHashMap<>();
        for (Source source : sources) {
            Set<String> unmapped = new HashSet<>(source.served().unmapped());
            indices.computeIfAbsent(source.shard().index(), _ -> unmapped).retainAll(unmapped);
        }
        return indices;
    }

    public long sizeBytes() {
        long bytes = 0;
        for (Hit hit : page) bytes += hit.json().length;
        for (byte[] part : aggregations) bytes += part.length;
        return bytes;
    }

    /** A 503 for the first source that is now older than the limit, or null. */
    public @Nullable SluiceException tooOld(long limitMillis) {
        for (Source source : sources) {
            long age = source.ageMillis();
            if (age <= limitMillis) continue;
            String reason = NodeAnswer.Refusal.stale(0, source.served().checkpoint(), age, limitMillis)
                    .reason();
            return new SluiceException(
                    503,
                    "no_shard_available_action_exception",
                    source.shard() + " on " + source.node() + " " + reason
                            + ". It grew that old while the answer was on its way.");
        }
        return null;
    }
}
