package io.sluice.write.primary;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.index.writer.ShardWriter;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryClaim;
import io.sluice.shard.PrimaryLink;
import io.sluice.write.LastCopies;
import io.sluice.write.MatchPage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.PublishedMatches;
import io.sluice.write.SeqNos;
import io.sluice.write.ShardStats;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a primary answers besides writes. None of it changes a document, so it needs no lock. Only {@link #read} needs a turn. */
record PrimaryRequests(
        PrimaryShard primary,
        LuceneStorage storage,
        ShardWriter writer,
        ShardDocuments documents,
        Mappings mappings,
        PrimaryLink link,
        ShardCounts counts,
        HeldChoices choices) {
    /** OpenSearch's default for {@code index.merge.policy.expunge_deletes_allowed}. */
    private static final double DEFAULT_DELETES_PERCENT = 10;

    CompletableFuture<ShardReply> read(List<Operation> operations, MemoryClaim memory) throws IOException {
        if (!primary.isActive()) return CompletableFuture.completedFuture(new ShardReply.NotHere());
        ShardView current;
        try {
            current = operations.stream().anyMatch(Reads::needsCheckpoint) ? acquireCurrent(-1) : null;
        } catch (SluiceException stalled) {
            return primary.refuseUnlessDeposed(stalled);
        }
        List<Outcome> outcomes;
        try (ShardView published = current) {
            outcomes = Reads.get(operations, documents, primary.markers(), published, memory);
        } catch (IOException | RuntimeException e) {
            writer.failIfDamaged(e);
            throw e;
        }
        if (outcomes == null) return CompletableFuture.completedFuture(new ShardReply.NotHere());
        counts.addGets(operations.size());
        return primary.after(link.confirm(), outcomes);
    }

    /**
     * The only way to read documents from the last checkpoint. It has that operation, and lacks no write that is overdue. Throws a 429
     * if such a write is unpublished, and gives null while this node's own copy has yet to open what has been published.
     */
    private @Nullable ShardView acquireCurrent(long leastSeqNo) {
        // In this order, each overdue write is noticed by the one or by the other.
        link.requirePublishing();
        long needed = Math.max(leastSeqNo, primary.writeTimes().lastOverdueAt(primary.now()));
        ShardView published = storage.acquire();
        if (published == null || (primary.isActive() && published.maxSeqNo() >= needed)) return published;
        published.close();
        return null;
    }

    /** Blocks while it searches. However long a query was held up, it chooses only what was published when its request began. */
    CompletableFuture<ShardReply> find(int shard, ShardRequest.Find find, long begunMillis, MemoryClaim memory)
            throws IOException {
        Schema schema = mappings.forQueries(find.mappingVersion());
        try {
            if (find.matches() instanceof PublishedMatches.Further further)
                return CompletableFuture.completedFuture(
                        new ShardReply.Chosen(SeqNos.NONE, choices.page(further, memory), Long.MAX_VALUE));
            return choose(shard, find.matches(), schema, begunMillis, memory);
        } catch (SluiceException e) {
            if (e.status() == 429) return CompletableFuture.completedFuture(new ShardReply.Refused(e.reason()));
            return primary.after(link.confirm(), List.of(new Outcome.Failed(e)));
        } catch (IOException | RuntimeException e) {
            writer.failIfDamaged(e);
            throw e;
        }
    }

    private CompletableFuture<ShardReply> choose(
            int shard, PublishedMatches matches, Schema schema, long begunMillis, MemoryClaim memory)
            throws IOException {
        if (!primary.isActive()) return CompletableFuture.completedFuture(new ShardReply.NotHere());
        // A replica may have opened that checkpoint before this node knows that it is published.
        ShardView published = acquireCurrent(primary.writeTimes().lastPublishedAt(begunMillis));
        if (published == null) return CompletableFuture.completedFuture(new ShardReply.NotHere());
        boolean evenIfNewer = matches.whole() instanceof PublishedMatches.OfQuery query && !query.forDeletion();
        MatchChooser.Picked picked = null;
        try {
            long lastSeqNo = evenIfNewer ? Long.MAX_VALUE : primary.writeTimes().lastDeletableAt(begunMillis);
            MatchChooser.Picked found = new MatchChooser(published.reader(), mappings::latestNames, lastSeqNo, memory)
                    .choose(matches, schema);
            if (isCopy(shard, found.oldestSparedSeqNo())) throw LastCopies.cameAfterTheRequest();
            picked = found;
        } finally {
            if (picked == null) published.close();
        }
        MatchPage page = choices.firstPage(matches.paging(), published, picked.docs(), memory);
        SeqNos seqNos = picked.seqNos();
        // Numbers were dated when a query chose them.
        long newest = evenIfNewer || matches.whole() instanceof PublishedMatches.Numbered ? -1 : picked.newestSeqNo();
        return link.confirm().thenApply(_ -> new ShardReply.Chosen(seqNos, page, leastAgeMillis(newest)));
    }

    private boolean isCopy(int shard, long seqNo) {
        IndexMetadata index = mappings.index();
        return index != null && seqNo <= LastCopies.of(index).inShard(shard);
    }

    /** A replica that has become the primary knows more of what it inherited from when it first served that. */
    private long leastAgeMillis(long seqNo) {
        if (seqNo < 0) return Long.MAX_VALUE;
        return Math.max(primary.now() - primary.writeTimes().writtenBy(seqNo), storage.servedForMillis(seqNo));
    }

    CompletableFuture<ShardReply> awaitVisible(long seqNo, boolean publishNow) {
        // A primary that was deposed without knowing it may lack the write.
        if (!primary.isActive() || seqNo > primary.maxSeqNo())
            return CompletableFuture.completedFuture(new ShardReply.NotHere());
        return primary.after(link.awaitVisible(seqNo, publishNow), List.of());
    }

    /** Without the confirmation, a deposed primary with nothing new would answer for its successor's writes. */
    CompletableFuture<ShardReply> refresh() {
        if (!primary.isActive()) return CompletableFuture.completedFuture(new ShardReply.NotHere());
        return primary.after(
                CompletableFuture.allOf(link.confirm(), link.awaitVisible(primary.maxSeqNo(), true)), List.of());
    }

    /** Blocks until the merge is done. */
    CompletableFuture<ShardReply> merge(ShardRequest.Merge merge) throws IOException {
        try {
            if (primary.isActive() && merge.onlyDeletes()) writer.expungeDeletes(allowedDeletesPercent());
            else if (primary.isActive() && merge.maxSegments() > 0) writer.forceMerge(merge.maxSegments());
        } catch (SluiceException e) {
            if (e.status() != 429) throw e;
            return primary.refuseUnlessDeposed(e);
        }
        return refresh();
    }

    private double allowedDeletesPercent() {
        IndexMetadata index = mappings.index();
        JsonNode merge =
                index == null ? MissingNode.getInstance() : index.settings().path("merge");
        // Beside a value for merge.policy itself, the rest of the name keeps its dot.
        double besideAPolicy = merge.path("policy.expunge_deletes_allowed").asDouble(DEFAULT_DELETES_PERCENT);
        return Math.clamp(merge.at("/policy/expunge_deletes_allowed").asDouble(besideAPolicy), 0, 100);
    }

    ShardStats stats(int forcedMerges) {
        try (ShardView published = storage.acquire()) {
            return counts.stats(
                    published, Math.max(forcedMerges, writer.mergeStats().current()));
        }
    }
}
