package io.sluice.rest.search;

import io.sluice.access.Scope;
import io.sluice.error.SluiceException;
import io.sluice.json.TimeValues;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.search.answer.AnswerStyle;
import io.sluice.search.gather.Preference;
import io.sluice.search.request.SearchRequest;
import io.sluice.search.view.FixedViews;
import io.sluice.shard.Freshness;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The URL parameters that say where and how to search, as opposed to what for.
 *
 * @param fallback the operator's default for {@code max_staleness}, once the search has come to need it
 * @param heldPart null to search the whole of a point in time
 */
record SearchParameters(
        RestRequest request,
        @Nullable Duration fallback,
        @Nullable HeldPart heldPart) {
    /** Those that an {@code _msearch} also takes for each of its searches. */
    static final List<String> PER_SEARCH = Stream.concat(
                    IndexParams.NAMES.stream(),
                    Stream.of(
                            "routing",
                            "preference",
                            "allow_partial_search_results",
                            "max_staleness",
                            "token",
                            "checkpoints",
                            "timeout",
                            "search_type",
                            "search_pipeline",
                            "request_cache",
                            "ccs_minimize_roundtrips"))
            .toList();

    /** The last three tune OpenSearch's fan-out. They change no answer, and clients send them unasked. */
    static final List<String> PER_REQUEST = List.of(
            "typed_keys",
            "rest_total_hits_as_int",
            "max_concurrent_shard_requests",
            "pre_filter_shard_size",
            "batched_reduce_size");

    /** Clients send these with the value that turns them off. */
    static final List<String> TURNED_OFF = List.of("terminate_after", "phase_took", "verbose_pipeline");

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MAX_KEEP_ALIVE = Duration.ofHours(24);

    SearchParameters {
        request.onlyDefault("terminate_after", "0");
        request.onlyDefault("phase_took", "false");
        request.onlyDefault("verbose_pipeline", "false");

        String searchType = request.param("search_type", "query_then_fetch");
        if (!searchType.equals("query_then_fetch"))
            throw SluiceException.illegalArgument("[search_type] does not support [" + searchType + "]");
    }

    SearchParameters(RestRequest request) {
        this(request, null, null);
    }

    SearchParameters within(HeldPart part) {
        return new SearchParameters(request, fallback, part);
    }

    /**
     * For a search that is made on behalf of this one. It demands the same state and age, and prefers the same copies.
     *
     * @param where its index and routing, or nothing in a point in time
     */
    SearchParameters inner(Map<String, String> where, byte[] body) {
        Map<String, String> params = new HashMap<>(where);
        for (String name : List.of("token", "max_staleness", "timeout")) {
            if (request.has(name)) params.put(name, request.param(name, ""));
        }
        Preference preference = Preference.parse(request.param("preference"));
        // Another shard may have none of the only copies that are allowed.
        boolean rulesOutCopies = switch (preference.kind()) {
            case ONLY_LOCAL, ONLY_NODES, REPLICA -> true;
            default -> false;
        };
        if (!rulesOutCopies) params.putIfAbsent("preference", preference.text());
        return new SearchParameters(
                new RestRequest(
                        "POST", params, body, request.memory(), request.user(), request.arrival(), request.caller()),
                fallback,
                null);
    }

    SearchParameters inner(String index, @Nullable String routing, byte[] body) {
        return inner(routing == null ? Map.of("index", index) : Map.of("index", index, "routing", routing), body);
    }

    /** The same in any copy of one shard. A routing key would not do, since it may have a comma. */
    SearchParameters inShard(String index, int shard, byte[] body) {
        return inner(Map.of("index", index, "preference", "_shards:" + shard), body);
    }

    boolean totalAsInt() {
        return request.flag("rest_total_hits_as_int", false);
    }

    boolean allowPartial() {
        return request.flag("allow_partial_search_results", false);
    }

    boolean namesStaleness() {
        return fallback != null || request.has("max_staleness");
    }

    Duration maxStaleness() {
        if (fallback != null) return fallback;
        Duration limit = request.duration("max_staleness", Duration.ofMillis(Freshness.LIMIT_MILLIS));
        if (!limit.isPositive()) throw SluiceException.illegalArgument("[max_staleness] must be more than zero");
        return limit;
    }

    Duration timeout(SearchRequest body) {
        Duration timeout = request.duration(
                "timeout", body.timeout() == null ? DEFAULT_TIMEOUT : TimeValues.parse("timeout", body.timeout()));
        return timeout.isPositive() ? timeout : DEFAULT_TIMEOUT;
    }

    AnswerStyle style(SearchRequest body, boolean countOnly) {
        int counted = body.countLimit();
        if (totalAsInt() && counted != SearchRequest.COUNT_ALL && counted != SearchRequest.COUNT_NONE) {
            throw SluiceException.illegalArgument(
                    "[rest_total_hits_as_int] cannot be used if the tracking of total hits is not accurate, got "
                            + counted);
        }
        return new AnswerStyle(
                countOnly,
                request.flag("typed_keys", false),
                totalAsInt(),
                request.flag("checkpoints", false),
                namesStaleness(),
                request.token());
    }

    /** {@link FixedViews#SAME_KEEP_ALIVE} for null. */
    static long keepAliveMillis(String name, @Nullable String text) {
        if (text == null) return FixedViews.SAME_KEEP_ALIVE;
        Duration keepAlive = TimeValues.parse(name, text);
        if (keepAlive.isNegative()) throw SluiceException.illegalArgument("[" + name + "] cannot be negative");
        if (keepAlive.compareTo(MAX_KEEP_ALIVE) > 0) {
            throw SluiceException.illegalArgument(
                    "Keep alive for request (" + text + ") is too large. It must be less than (24h).");
        }
        return keepAlive.toMillis();
    }

    Scope scope() {
        return request.user().scope();
    }
}
