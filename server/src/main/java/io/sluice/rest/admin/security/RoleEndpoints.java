package io.sluice.rest.admin.security;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Keyring;
import io.sluice.access.NamedRole;
import io.sluice.access.RoleDescriptors;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.security.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** {@code _security/role}: the roles that a JWT can name. */
record RoleEndpoints(KeyringEditor keyring) {
    private static final String ALL = "/_security/role";
    private static final String ONE = ALL + "/{name}";

    List<Route> routes() {
        return List.of(
                changing("put_role").on("PUT POST", ONE).body().to(this::put),
                Route.named("security.get_role", Role.ADMIN).on("GET", ALL, ONE).to(this::get),
                changing("delete_role").on("DELETE", ONE).to(this::delete));
    }

    private static Route.Builder changing(String name) {
        return Route.named("security." + name, Role.ADMIN)
                .params(ChangeRequests.TIMEOUTS)
                .params("refresh");
    }

    private CompletableFuture<RestResponse> put(RestRequest request) {
        String name = request.required("name");
        if (!name.matches("[ -~&&[^,]]{1,256}"))
            throw SluiceException.illegalArgument("a role's name has 1 to 256 characters of ASCII, and no comma");
        var _ = request.requiredBody();
        NamedRole role = new NamedRole(name, RoleDescriptors.text(Json.object().set(name, request.json())));
        AtomicBoolean created = new AtomicBoolean();
        return keyring.editEverywhere(
                request,
                keys -> {
                    created.set(!has(keys, name));
                    return keys.with(role);
                },
                () -> Json.object().set("role", Json.object().put("created", created.get())));
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        List<String> names = request.list("name");
        return keyring.read(keys -> {
            ObjectNode answer = Json.object();
            for (NamedRole role : keys.roles()) {
                if (names.isEmpty() || names.contains(role.name()))
                    answer.setAll((ObjectNode) RoleDescriptors.tree(role.descriptors()));
            }
            return RestResponse.json(answer.isEmpty() && !names.isEmpty() ? 404 : 200, answer);
        });
    }

    private CompletableFuture<RestResponse> delete(RestRequest request) {
        String name = request.required("name");
        AtomicBoolean found = new AtomicBoolean();
        return keyring.editEverywhere(
                        request,
                        keys -> {
                            found.set(has(keys, name));
                            return keys.withoutRole(name);
                        },
                        () -> Json.object().put("found", found.get()))
                .thenApply(answer -> found.get() ? answer : RestResponse.json(404, answer.body()));
    }

    private static boolean has(Keyring keys, String name) {
        return keys.roles().stream().anyMatch(role -> role.name().equals(name));
    }
}
