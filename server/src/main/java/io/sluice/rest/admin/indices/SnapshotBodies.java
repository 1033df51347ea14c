package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.metadata.Bodies;
import io.sluice.rest.IndexParams;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the bodies of a snapshot and of a restore have in common. */
final class SnapshotBodies {
    private static final List<String> FIELDS = List.of(
            "expand_wildcards", "allow_no_indices", "indices", "ignore_unavailable", "include_global_state", "partial");

    /** The high-level Java client always writes these. The path names the repository and the snapshot, and no index is throttled. */
    private static final List<String> IGNORED = List.of("repository", "snapshot", "ignore_throttled");

    /** And these, whose other values would ask for what does not exist here. */
    private static final Map<String, String> DEFAULTS =
            Map.of("settings", "{}", "storage_type", "\"local\"", "alias_write_index_policy", "\"preserve\"");

    static final IndexExpression NO_INDEX = IndexExpression.lenient(List.of("*", "-*"), Scope.ALL);

    private SnapshotBodies() {}

    static ObjectNode check(ObjectNode body, String what, String... moreFields) {
        body.remove(IGNORED);
        DEFAULTS.forEach((field, value) -> {
            if (body.path(field).toString().equals(value)) body.remove(field);
        });
        Bodies.object(
                body,
                what,
                Stream.concat(FIELDS.stream(), Stream.of(moreFields)).toArray(String[]::new));
        if (flag(body, "partial", false))
            throw SluiceException.illegalArgument(
                    "[partial] must be false: a snapshot has every shard of its indices, or fails");
        return body;
    }

    /** A mistyped pattern must not pass for a backup or a restore, so it is missing as a name would be. */
    static IndexExpression indices(ObjectNode body) {
        List<String> parts = words(body, "indices");
        boolean lenient = flag(body, "ignore_unavailable", false);
        // The usual way to ask for the global state alone.
        if (parts.equals(List.of("-*"))) return NO_INDEX;
        boolean all = parts.isEmpty() || parts.equals(List.of("*")) || parts.equals(List.of("_all"));
        List<String> states = words(body, "expand_wildcards");
        boolean open = IndexParams.expands(states, "open", true);
        return new IndexExpression(
                parts,
                lenient,
                (lenient || all) && flag(body, "allow_no_indices", true),
                open,
                // The high-level Java client sends "open" unasked, which must not leave closed indices out of a backup.
                open || IndexParams.expands(states, "closed", true),
                null);
    }

    static boolean flag(ObjectNode body, String field, boolean fallback) {
        return body.hasNonNull(field) ? Bodies.flag(body.get(field), field) : fallback;
    }

    /** A list, or one string with commas. */
    static List<String> words(ObjectNode body, String field) {
        if (!body.hasNonNull(field)) return List.of();
        JsonNode value = body.get(field);
        return (value.isArray() ? value.valueStream() : Stream.of(value))
                .flatMap(item -> Stream.of(Bodies.scalar(item, field).split(",", -1)))
                .map(String::strip)
                .filter(word -> !word.isEmpty())
                .toList();
    }
}
