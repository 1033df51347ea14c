package io.sluice.rest.admin.security;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.job.JobService;
import io.sluice.json.Json;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.security.User;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Every route of this package. */
public record SecurityEndpoints(IndexResolver resolver, CatalogEditor editor, JobService jobs) {
    public List<Route> routes() {
        KeyringEditor keyring = new KeyringEditor(resolver, editor);
        List<Route> routes = new ArrayList<>(new KeyEndpoints(keyring, jobs).routes());
        routes.addAll(new RoleEndpoints(keyring).routes());
        routes.add(Route.named("security.authenticate", Role.READ)
                .on("GET", "/_security/_authenticate")
                .to(request -> CompletableFuture.completedFuture(describe(request.user()))));
        return routes;
    }

    private static RestResponse describe(User user) {
        ObjectNode answer = Json.object().put("username", user.name());
        if (user.role() != null) answer.putArray("roles").add(user.role().toString());
        if (user.keyName() != null)
            answer.putObject("api_key").put("id", user.name()).put("name", user.keyName());
        return RestResponse.ok(answer.set("privileges", user.grants().toJson()));
    }
}
