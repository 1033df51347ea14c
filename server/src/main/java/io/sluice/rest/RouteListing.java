package io.sluice.rest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.rest.guard.RouteRules;
import io.sluice.rest.guard.Rule;
import io.sluice.security.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code _security/routes}, from which a reviewer or a test learns all that a node serves. */
final class RouteListing {
    private RouteListing() {}

    /** Those routes, and one that lists what each of them needs. */
    static List<Route> addedTo(List<Route> others) {
        List<Route> all = new ArrayList<>(others);
        all.add(Route.named("security.get_routes", Role.ADMIN)
                .on("GET", "/_security/routes")
                .to(_ -> {
                    ObjectNode answer = Json.object();
                    ArrayNode listed = answer.putArray("routes");
                    all.forEach(route -> describe(route, listed.addObject()));
                    return CompletableFuture.completedFuture(RestResponse.ok(answer));
                }));
        return List.copyOf(all);
    }

    private static void describe(Route route, ObjectNode json) {
        ArrayNode paths = json.put("name", route.name()).putArray("paths");
        route.addresses().forEach(address -> paths.add(address.method() + " " + address.path()));
        json.put("role", route.role().toString());
        Rule rule = RouteRules.of(route.name());
        if (rule == null) return;
        ObjectNode needs = json.putObject("privileges");
        ArrayNode cluster = needs.putArray("cluster");
        ArrayNode indices = needs.putArray("indices");
        if (rule.cluster() != null) cluster.add(rule.cluster().toString());
        else rule.indices().forEach(privilege -> indices.add(privilege.toString()));
    }
}
