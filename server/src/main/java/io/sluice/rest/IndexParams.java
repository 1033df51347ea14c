package io.sluice.rest;

import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import java.util.List;

/** Reads an {@link IndexExpression} from a request's path and parameters. It reaches only what the sender may. */
public final class IndexParams {
    /** Declare these on a route that uses this class. No index is throttled, so the last changes nothing. */
    public static final List<String> NAMES =
            List.of("ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled");

    private IndexParams() {}

    /** From the {@code index} variable and {@link #NAMES}. */
    public static IndexExpression of(RestRequest request) {
        return withOptions(
                IndexExpression.of(request.list("index"), request.user().scope()), request);
    }

    /** As {@link #of}, but wildcards match closed indices too unless the request says otherwise. */
    public static IndexExpression openOrClosed(RestRequest request) {
        return withOptions(
                IndexExpression.of(request.list("index"), request.user().scope())
                        .andClosed(),
                request);
    }

    /** From the {@code index} variable alone. A path such as {@code /,} names no index, and must not be taken to mean them all. */
    public static IndexExpression explicit(RestRequest request) {
        if (request.list("index").isEmpty()) throw SluiceException.invalid("index is missing");
        return IndexExpression.of(request.list("index"), request.user().scope());
    }

    /** With each option that the request gives in place of the expression's own. */
    public static IndexExpression withOptions(IndexExpression defaults, RestRequest request) {
        List<String> states = request.list("expand_wildcards");
        return new IndexExpression(
                defaults.parts(),
                request.flag("ignore_unavailable", defaults.ignoreUnavailable()),
                request.flag("allow_no_indices", defaults.allowNoIndices()),
                expands(states, "open", defaults.expandOpen()),
                expands(states, "closed", defaults.expandClosed()),
                request.user().scope().unlessAll());
    }

    /** No index is hidden, so {@code hidden} adds nothing. */
    public static boolean expands(List<String> states, String wanted, boolean fallback) {
        for (String state : states) {
            if (!List.of("open", "closed", "hidden", "none", "all").contains(state)) {
                throw SluiceException.illegalArgument("No valid expand wildcard value [" + state + "]");
            }
        }
        return states.isEmpty() ? fallback : states.contains(wanted) || states.contains("all");
    }
}
