package io.sluice.rest.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.TimeValues;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.security.Role;
import io.sluice.shard.Freshness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code _cluster/settings}, which has one setting. It is persistent however it is given. */
public record SettingsEndpoints(StalenessSetting staleness) {
    private static final String GROUP = "search";
    static final String STALENESS = "default_max_staleness";
    private static final String NAME = GROUP + "." + STALENESS;

    public List<Route> routes() {
        return List.of(
                Route.named("cluster.get_settings", Role.READ)
                        .on("GET", "/_cluster/settings")
                        .params(ChangeRequests.TIMEOUTS)
                        .params("flat_settings", "include_defaults")
                        .to(request -> CompletableFuture.completedFuture(describe(request, Json.object()))),
                Route.named("cluster.put_settings", Role.ADMIN)
                        .on("PUT", "/_cluster/settings")
                        .params(ChangeRequests.TIMEOUTS)
                        .params("flat_settings")
                        .body()
                        .to(this::change));
    }

    static String text(Duration limit) {
        long millis = limit.toMillis();
        return millis % 60_000 == 0
                ? millis / 60_000 + "m"
                : millis % 1_000 == 0 ? millis / 1_000 + "s" : millis + "ms";
    }

    private CompletableFuture<RestResponse> change(RestRequest request) {
        List<JsonNode> values = new ArrayList<>();
        request.json().properties().forEach(section -> collect(section.getKey(), section.getValue(), values));
        if (values.isEmpty()) throw SluiceException.invalid("no settings to update");
        if (!values.stream().allMatch(values.getFirst()::equals))
            throw SluiceException.illegalArgument("setting [" + NAME + "] is given two values");
        return staleness
                .set(parse(values.getFirst()), ChangeRequests.terms(request).deadline())
                .thenApply(everywhere -> describe(request, Json.object().put("acknowledged", everywhere)));
    }

    private static void collect(String path, JsonNode value, List<JsonNode> into) {
        if (value.isObject())
            value.properties().forEach(field -> collect(path + "." + field.getKey(), field.getValue(), into));
        else if (path.equals("persistent." + NAME) || path.equals("transient." + NAME)) into.add(value);
        else
            throw SluiceException.illegalArgument(
                    "setting [" + path + "] is not recognized; the only one is [persistent." + NAME + "]");
    }

    private static @Nullable Duration parse(JsonNode value) {
        if (value.isNull()) return null;
        Duration limit = TimeValues.parse(NAME, value.isTextual() ? value.asText() : value.toString());
        if (limit.toMillis() <= Freshness.LIMIT_MILLIS)
            throw SluiceException.illegalArgument(
                    "[" + NAME + "] must be over " + Freshness.LIMIT_MILLIS / 1_000 + "s, or null to turn it off");
        return limit;
    }

    private RestResponse describe(RestRequest request, ObjectNode json) {
        ObjectNode persistent = json.putObject("persistent");
        json.putObject("transient");
        Duration limit = staleness.limit();
        if (limit == null) return RestResponse.ok(json);
        if (request.flag("flat_settings", false)) persistent.put(NAME, text(limit));
        else persistent.putObject(GROUP).put(STALENESS, text(limit));
        return RestResponse.ok(json);
    }
}
