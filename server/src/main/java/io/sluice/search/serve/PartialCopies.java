package io.sluice.search.serve;

import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.capacity.Cancellable;
import io.sluice.cluster.ClusterView;
import io.sluice.index.LocalCopies;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.message.NodeAnswer;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBodies;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.message.ShardSearcher;
import io.sluice.search.request.SearchRequest;
import io.sluice.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Searches this node's copies, also those that are still downloading their sources. Such a copy matches, ranks and counts, and a
 * {@link HitBorrower} gets its hits. So a gatherer sees no difference, but that it is refused gets, scrolls and points in time.
 */
public final class PartialCopies implements ShardSearcher {
    private final LocalSearcher local;
    private final LocalCopies copies;
    private final String self;
    private final HitBorrower borrower;

    public PartialCopies(
            LocalSearcher local,
            LocalCopies copies,
            ClusterView cluster,
            Transport transport,
            SearchBodies bodies,
            MeterRegistry meters) {
        this.local = local;
        this.copies = copies;
        this.self = cluster.localNode();
        this.borrower = new HitBorrower(local, copies, cluster, transport, bodies, meters);
    }

    private boolean anyIsPartial(List<ShardRef> shards) {
        for (ShardRef shard : shards) {
            if (copies.isPartial(shard.id())) return true;
        }
        return false;
    }

    @Override
    public CompletableFuture<NodeAnswer> query(NodeQuery query) {
        if (!anyIsPartial(query.shards())) return local.query(query);
        if (query.namesDocuments() || query.task().lease() != null) return refuse(query);
        query.shards().forEach(shard -> local.holdCurrent(shard.id()));
        return Cancellable.then(local.query(query), answer -> withHits(query, answer));
    }

    private CompletableFuture<NodeAnswer> refuse(NodeQuery query) {
        List<NodeAnswer.Refusal> refusals = query.shards().stream()
                .filter(shard -> copies.isPartial(shard.id()))
                .map(shard -> new NodeAnswer.Refusal(
                        shard.rank(), NodeAnswer.Cause.NOT_READY, "has a copy that is still downloading its sources"))
                .toList();
        return refusals.isEmpty()
                ? local.query(query)
                : CompletableFuture.completedFuture(new NodeAnswer(List.of(), refusals, NodeResult.NONE));
    }

    /** A fetch that fails here sends the search to another copy, where one in the gatherer's second round would begin it again. */
    private CompletableFuture<NodeAnswer> withHits(NodeQuery query, NodeAnswer answer) {
        Matches found = answer.nodeResult().matches();
        int from = Math.min(firstToFetch(query, answer), found.hits().size());
        List<Hit> page = found.hits().subList(from, found.hits().size());
        if (page.stream().allMatch(Hit::fetched)) return CompletableFuture.completedFuture(answer);
        List<ShardRef> pinned = new ArrayList<>();
        for (ShardRef shard : query.shards()) {
            if (page.stream().noneMatch(hit -> hit.rank() == shard.rank())) continue;
            for (NodeAnswer.Served served : answer.served()) {
                if (served.rank() == shard.rank()) pinned.add(shard.pinnedTo(self, served.checkpoint()));
            }
        }
        SearchContext task = query.task().with(query.task().body().forFetching());
        return Cancellable.map(fetch(new NodeFetch(task, pinned, page)), json -> {
            List<Hit> hits = new ArrayList<>(found.hits());
            for (int i = 0; i < json.size(); i++) hits.set(from + i, page.get(i).withJson(json.get(i)));
            Matches whole = new Matches(found.total(), found.atLeast(), found.maxScore(), hits);
            return new NodeAnswer(
                    answer.served(),
                    answer.refusals(),
                    new NodeResult(whole, answer.nodeResult().aggregations()));
        });
    }

    /** As a whole copy would. The gatherer fetches the rest if they make its page. */
    private static int firstToFetch(NodeQuery query, NodeAnswer answer) {
        SearchRequest request = query.task().body().request();
        if (query.share() == Share.WHOLE && answer.refusals().isEmpty()) return request.from();
        return query.share().leavesHitsForLater() || Matches.areScoredLast(request) ? Integer.MAX_VALUE : 0;
    }

    @Override
    public CompletableFuture<List<byte[]>> fetch(NodeFetch fetch) {
        boolean borrows = !fetch.hits().isEmpty() && fetch.task().lease() == null && anyIsPartial(fetch.shards());
        return borrows ? borrower.fetch(fetch) : local.fetch(fetch);
    }

    @Override
    public void release(String leaseId) {
        local.release(leaseId);
    }
}
