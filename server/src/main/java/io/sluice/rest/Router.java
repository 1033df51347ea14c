package io.sluice.rest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the route for a method and a path. It is immutable once built. */
final class Router {
    private final Branch root = new Branch();

    /** What a path leads to. */
    sealed interface Match {}

    record Found(Route route, Map<String, String> variables) implements Match {}

    /** No route has this method. {@code allowed} holds the methods that the path does have, if any. */
    record Missing(SortedSet<String> allowed) implements Match {}

    private record Leaf(Route route, List<String> template) {}

    private static final class Branch {
        final Map<String, Branch> literals = new HashMap<>();
        final Map<String, Leaf> methods = new HashMap<>();

        @Nullable
        Branch variable;

        Branch child(String segment) {
            if (!segment.startsWith("{")) return literals.computeIfAbsent(segment, _ -> new Branch());
            if (variable == null) variable = new Branch();
            return variable;
        }
    }

    Router(List<Route> routes) {
        for (Route route : routes) {
            for (Route.Address address : route.addresses()) {
                List<String> template = Uris.segments(address.path());
                Branch branch = root;
                for (String segment : template) branch = branch.child(segment);
                if (branch.methods.put(address.method(), new Leaf(route, template)) != null) {
                    throw new IllegalArgumentException("two routes claim " + address);
                }
            }
        }
    }

    Match find(String method, List<String> segments) {
        SortedSet<String> allowed = new TreeSet<>();
        Leaf leaf = find(root, method, segments, 0, allowed);
        if (leaf == null) return new Missing(allowed);
        Map<String, String> variables = new HashMap<>();
        for (int i = 0; i < segments.size(); i++) {
            String part = leaf.template().get(i);
            if (part.startsWith("{")) variables.put(part.substring(1, part.length() - 1), segments.get(i));
        }
        return new Found(leaf.route(), variables);
    }

    private static @Nullable Leaf find(
            @Nullable Branch branch, String method, List<String> segments, int depth, Set<String> allowed) {
        if (branch == null) return null;
        if (depth == segments.size()) {
            Leaf leaf = branch.methods.get(method);
            if (leaf == null) allowed.addAll(branch.methods.keySet());
            return leaf;
        }
        String segment = segments.get(depth);
        Leaf literal = find(branch.literals.get(segment), method, segments, depth + 1, allowed);
        // An API that we lack, such as /_ingest, is reported as that and not as a badly named index.
        boolean namesAnApi = depth == 0 && segment.startsWith("_") && !segment.equals("_all");
        return literal != null || namesAnApi || segment.isEmpty()
                ? literal
                : find(branch.variable, method, segments, depth + 1, allowed);
    }
}
