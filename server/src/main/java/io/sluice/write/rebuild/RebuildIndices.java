package io.sluice.write.rebuild;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.id.ShardId;
import io.sluice.write.message.FeedState;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A rebuild that is under way, and its two indices, as one version of the catalog has them. */
public record RebuildIndices(long catalogVersion, Rebuild rebuild, IndexMetadata source, IndexMetadata target) {
    /** Longer than a feed takes to say that it has not caught up. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Of a rate. The rest goes by what each shard has left, which one that has not begun does not know. */
    private static final double EVEN_PART = 0.1;

    /** Null if it has ended. */
    public static @Nullable RebuildIndices of(Catalog catalog, long job) {
        Rebuild rebuild = catalog.rebuild(job);
        if (rebuild == null || !rebuild.isUnderWay()) return null;
        return new RebuildIndices(
                catalog.version(),
                rebuild,
                Objects.requireNonNull(catalog.byUuid(rebuild.source())),
                Objects.requireNonNull(catalog.byUuid(rebuild.target())));
    }

    static RebuildIndices require(Catalog catalog, long job) {
        RebuildIndices rebuildIndices = of(catalog, job);
        if (rebuildIndices == null) throw new CancellationException("the rebuild has ended");
        return rebuildIndices;
    }

    /** Asks the feed of each shard of the source, and waits. The answers are by shard, and lack those that did not come in time. */
    public SortedMap<Integer, ShardReply.Fed> ask(WriteRouter router, IntFunction<ShardRequest.Feed> request) {
        Map<ShardId, List<ShardRequest.Feed>> requests = new LinkedHashMap<>();
        source.shardIds().forEach(shard -> requests.put(shard, List.of(request.apply(shard.number()))));
        SortedMap<Integer, ShardReply.Fed> answers = new TreeMap<>();
        router.send(source, requests, PATIENCE).forEach((shard, replies) -> {
            if (replies.getFirst().exceptionally(ShardReply::of).join() instanceof ShardReply.Fed fed)
                answers.put(shard.number(), fed);
        });
        return answers;
    }

    /** The newest state of each feed, given the answers of some. */
    public static List<FeedState> statesAfter(List<FeedState> states, Map<Integer, ShardReply.Fed> answers) {
        List<FeedState> next = new ArrayList<>(states);
        answers.forEach((shard, fed) -> next.set(shard, fed.state()));
        return next;
    }

    /** Has the feeds go on from these states, and gives their answers. They share the rate, which is -1 for none and 0 to wait. */
    public SortedMap<Integer, ShardReply.Fed> drive(WriteRouter router, List<FeedState> states, double rate) {
        double weights = states.stream().mapToLong(state -> state.left() + 1).sum();
        return ask(
                router,
                shard -> new ShardRequest.Feed(
                        rebuild.job(),
                        catalogVersion,
                        ShardRequest.Feed.Aim.GO_ON,
                        states.get(shard),
                        rate < 0
                                ? rate
                                : rate
                                        * ((1 - EVEN_PART) * (states.get(shard).left() + 1) / weights
                                                + EVEN_PART / states.size())));
    }
}
