package io.sluice.search.gather;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.search.hit.Hit;
import io.sluice.search.hit.Matches;
import io.sluice.search.hit.TotalWindow;
import io.sluice.search.message.SearchBody;
import io.sluice.search.request.Rescore;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.request.WindowShare;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells the nodes how much of a {@link TotalWindow} each is to offer. Any other search stays as it is. */
final class WindowRounds {
    private WindowRounds() {}

    static ResolvedSearch first(ResolvedSearch search) {
        return search.task().body().request().totalRescore() == null
                ? search
                : with(search, WindowShare.first(search.shards().size()));
    }

    /** The search to send again, or null if the nodes have offered enough. An answer that lacks shards says so, and is not improved. */
    static @Nullable ResolvedSearch next(ResolvedSearch search, List<PartialResult> parts) {
        SearchRequest request = search.task().body().request();
        Rescore rescore = request.totalRescore();
        if (rescore == null) return null;
        List<Matches> offered = new ArrayList<>(parts.size());
        for (PartialResult part : parts) {
            if (!(part instanceof PartialResult.Answered answered)) return null;
            offered.add(answered.answer().nodeResult().matches());
        }
        if (!TotalWindow.isShort(offered, request)) return null;
        List<Hit> best = Matches.merge(offered, request).hits();
        float floor = best.size() < request.neededForRescoring()
                ? Float.NaN
                : best.getLast().score();
        return with(
                search,
                Objects.requireNonNull(rescore.share())
                        .widened(floor, best.getLast().rank()));
    }

    private static ResolvedSearch with(ResolvedSearch search, WindowShare share) {
        JsonNode body = Json.parse(search.task().body().bytes());
        ((ObjectNode) JsonOptions.oneOrMany(body.get("rescore")).getFirst()).set(WindowShare.OPTION, share.toJson());
        return new ResolvedSearch(
                search.task().with(new SearchBody(Json.toBytes(body))),
                search.shards(),
                search.preference(),
                search.allowPartial(),
                search.timeout(),
                search.started(),
                search.memory());
    }
}
