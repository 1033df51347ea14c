package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.AliasChanges;
import io.sluice.indices.metadata.Bodies;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.indices.metadata.WildcardDeletes;
import io.sluice.json.Json;
import io.sluice.rest.IndexParams;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.security.Role;
import io.sluice.source.Wildcards;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Reading and changing aliases. The calls for a single alias are short forms of {@code _aliases}. */
public final class AliasEndpoints {
    private final IndexResolver resolver;
    private final CatalogEditor editor;
    private final WildcardDeletes wildcards;

    public AliasEndpoints(IndexResolver resolver, CatalogEditor editor, WildcardDeletes wildcards) {
        this.resolver = resolver;
        this.editor = editor;
        this.wildcards = wildcards;
    }

    public List<Route> routes() {
        return List.of(
                changing("indices.update_aliases")
                        .on("POST", "/_aliases")
                        .body()
                        .to(request -> edit(request, AliasChanges.parse(request.json(), wildcards))),
                changing("indices.put_alias")
                        .on(
                                "PUT POST",
                                "/{index}/_alias/{name}",
                                "/{index}/_aliases/{name}",
                                "/_alias/{name}",
                                "/_aliases/{name}")
                        .on("PUT", "/{index}/_alias", "/{index}/_aliases", "/_alias")
                        .body()
                        .to(this::put),
                changing("indices.delete_alias")
                        .on("DELETE", "/{index}/_alias/{name}", "/{index}/_aliases/{name}")
                        .to(this::delete),
                IndexEndpoints.reading("indices.get_alias")
                        .on("GET HEAD", "/_alias/{name}", "/{index}/_alias", "/{index}/_alias/{name}")
                        .on("GET", "/_alias", "/_aliases")
                        .to(this::get));
    }

    private static Route.Builder changing(String name) {
        return Route.named(name, Role.ADMIN).params(ChangeRequests.TIMEOUTS);
    }

    private CompletableFuture<RestResponse> put(RestRequest request) {
        ObjectNode action = request.json();
        if (!action.has("alias") && request.has("name")) action.put("alias", request.param("name"));
        String indices = action.has("index") ? Bodies.text(action, "index") : request.required("index");
        action.remove("index");
        action.set("indices", Json.MAPPER.valueToTree(indices.split(",", -1)));
        return edit(request, new AliasChanges(List.of(AliasChanges.add(action))));
    }

    private CompletableFuture<RestResponse> delete(RestRequest request) {
        JsonNode action =
                Json.MAPPER.valueToTree(Map.of("indices", request.list("index"), "aliases", request.list("name")));
        return edit(request, new AliasChanges(List.of(AliasChanges.remove(action))));
    }

    private CompletableFuture<RestResponse> edit(RestRequest request, AliasChanges asked) {
        Scope scope = request.user().scope();
        AliasChanges changes = asked.within(scope);
        UnaryOperator<Catalog> change = catalog -> {
            changes.aliasNames().forEach(alias -> IndexResolver.requireWithin(catalog, alias, scope));
            return changes.apply(catalog);
        };
        return ChangeRequests.edit(editor, request, new Narrowing(change, changes::repeated));
    }

    private CompletableFuture<RestResponse> get(RestRequest request) {
        List<String> patterns = request.list("name");
        boolean asksExistence = request.method().equals("HEAD") && !patterns.isEmpty();
        return resolver.lookUp(IndexParams.openOrClosed(request)::indices).thenApply(indices -> {
            ObjectNode answer = Json.object();
            Set<String> found = new HashSet<>();
            for (IndexMetadata index : indices) {
                List<String> names = AliasChanges.matching(index, patterns.isEmpty() ? List.of("*") : patterns);
                found.addAll(names);
                if (!patterns.isEmpty() && names.isEmpty()) continue;
                ObjectNode aliases = answer.putObject(index.name()).putObject("aliases");
                names.forEach(name -> aliases.set(name, index.aliases().get(name)));
            }
            SortedSet<String> missing = missing(patterns, found);
            if (missing.isEmpty()) return RestResponse.json(asksExistence && found.isEmpty() ? 404 : 200, answer);
            String error = (missing.size() == 1 ? "alias [" : "aliases [") + String.join(",", missing) + "] missing";
            return RestResponse.json(404, answer.put("error", error).put("status", 404));
        });
    }

    /** The exact names that were asked for, not excluded later, and not found. Exclusions start at the first wildcard. */
    private static SortedSet<String> missing(List<String> patterns, Set<String> found) {
        SortedSet<String> asked = new TreeSet<>();
        boolean wildcardSeen = false;
        for (String pattern : patterns) {
            wildcardSeen |= Wildcards.isPattern(pattern);
            if (wildcardSeen && pattern.startsWith("-"))
                asked.removeIf(name -> Wildcards.matches(pattern.substring(1), name));
            else if (!Wildcards.isPattern(pattern) && !pattern.equals("_all")) asked.add(pattern);
        }
        asked.removeAll(found);
        return asked;
    }
}
