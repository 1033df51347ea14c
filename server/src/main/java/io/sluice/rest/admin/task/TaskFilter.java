package io.sluice.rest.admin.task;

import io.sluice.schema.Records;
import io.sluice.source.Wildcards;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which tasks a request means. A part that is null or empty leaves none out.
 *
 * @param nodes patterns, as are the actions and opaque ids
 * @param user whose tasks these must be, unless an admin asks
 */
public record TaskFilter(
        List<String> nodes,
        @Nullable Long number,
        List<String> actions,
        List<String> opaqueIds,
        @Nullable String user) {
    public boolean matches(TaskState task) {
        return matchesNode(task.node())
                && (number == null || number == task.number())
                && matchesAction(task.action())
                && matches(opaqueIds, task.caller().opaqueId())
                && (user == null || user.equals(task.caller().user()));
    }

    public boolean matchesNode(String node) {
        return matches(nodes, node);
    }

    public boolean matchesAction(String action) {
        return matches(actions, action);
    }

    private static boolean matches(List<String> patterns, String text) {
        return patterns.isEmpty() || Wildcards.matchesAny(patterns, text);
    }

    static TaskFilter decode(byte[] bytes) {
        return Records.fromBytes(bytes, TaskFilter.class);
    }

    byte[] encode() {
        return Records.toBytes(this);
    }
}
