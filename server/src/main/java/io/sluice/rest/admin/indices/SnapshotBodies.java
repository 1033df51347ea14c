package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.rest.IndexExpression;
import java.util.List;
import java.util.stream.Stream;

/** What the bodies of a snapshot and of a restore have in common. */
final class SnapshotBodies {
    private static final List<String> FIELDS =
            List.of("indices", "ignore_unavailable", "include_global_state", "partial");

    private SnapshotBodies() {}

    /** Nothing but indices has any state, so {@code include_global_state} changes nothing. */
    static ObjectNode check(ObjectNode body, String what, String... moreFields) {
        Bodies.object(
                body,
                what,
                Stream.concat(FIELDS.stream(), Stream.of(moreFields)).toArray(String[]::new));
        flag(body, "include_global_state", false);
        if (flag(body, "partial", false))
            throw SluiceException.illegalArgument(
                    "[partial] must be false: a snapshot has every shard of its indices, or fails");
        return body;
    }

    static IndexExpression indices(ObjectNode body) {
        return new IndexExpression(words(body, "indices"), flag(body, "ignore_unavailable", false), true, true, true);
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
