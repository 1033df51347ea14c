package io.sluice.rest.guard;

import io.sluice.access.IndexPrivilege;
import io.sluice.access.Refusals;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.security.Role;
import io.sluice.security.User;
import io.sluice.source.Wildcards;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a request may reach its handler, and which names it may then reach. Each refusal is a 403. */
public record Gate(Supplier<Catalog> catalog) {
    /**
     * Returns the sender with this request's scope.
     *
     * @param needed the role that a user with a password needs
     * @param path the variables of the path
     */
    public User admit(User user, String route, Role needed, Map<String, String> path) {
        Role role = user.role();
        if (role != null) {
            if (role.includes(needed)) return user;
            throw Refusals.forbidden(
                    "[" + route + "] needs the " + needed + " role, and this user has the " + role + " role");
        }
        if (user.isAdmin()) return user.within(Scope.ALL);
        Rule rule = RouteRules.of(route);
        if (rule == null) throw Refusals.forbidden("[" + route + "] is only for admins");
        if (rule.cluster() != null && !user.grants().has(rule.cluster()))
            throw Refusals.forbidden("[" + route + "] needs the cluster privilege [" + rule.cluster() + "]");
        Scope scope = rule.scopeOf(user.grants());
        if (scope.isAll()) return user.within(scope);
        requireNames(rule, path.get("index"), scope);
        requireNames(rule, path.get("target"), scope);
        // An empty answer would hide a key's lack of a privilege from its owner. But health is a client's ping.
        if (!rule.indices().isEmpty() && rule.indices().getFirst() != IndexPrivilege.VIEW_INDEX_METADATA)
            scope.requireSome();
        return user.within(scope);
    }

    private void requireNames(Rule rule, @Nullable String names, Scope scope) {
        if (names == null) return;
        if (rule.names() == Rule.Names.SINGLE || rule.names() == Rule.Names.SINGLE_WITH_ALIASES)
            IndexResolver.requireWithin(catalog.get(), names, scope);
        // Its parts are checked in any case, so that a rule which is wrong about its route lets no name through.
        for (String given : names.split(",", -1)) {
            String part = given.strip();
            String name = part.equals("_all") ? "*" : part;
            // No index has a name that starts like an exclusion.
            if (name.isEmpty() || name.startsWith("-")) continue;
            if (rule.names() == Rule.Names.WHOLE_PATTERNS || !Wildcards.isPattern(name))
                IndexResolver.requireWithin(catalog.get(), name, scope);
        }
    }

    /** For a request that was admitted, once its body is here. Without it, an error about an alias could say what has that name. */
    public void checkBody(User user, String route, byte[] body) {
        if (user.role() != null || body.length == 0) return;
        Rule rule = RouteRules.of(route);
        if (rule == null || rule.names() != Rule.Names.SINGLE_WITH_ALIASES) return;
        Scope managed = user.grants().scope(IndexPrivilege.MANAGE);
        Json.parse(body)
                .path("aliases")
                .forEachEntry((alias, _) -> IndexResolver.requireWithin(catalog.get(), alias, managed));
    }
}
