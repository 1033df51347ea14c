package io.sluice.rest.admin.task;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.load.Caller;
import org.jspecify.annotations.Nullable;

/**
 * One task, as it was a moment ago.
 *
 * @param node the part of its id before the colon. It need not be a live node's name
 * @param caller whose it is
 * @param status its progress, in a form that depends on the action
 * @param outcome null while it runs. Then an object with its {@code response} or its {@code error}
 */
public record TaskState(
        String node,
        long number,
        String action,
        String description,
        long startMillis,
        long runningNanos,
        Caller caller,
        boolean cancelled,
        @Nullable ObjectNode status,
        @Nullable ObjectNode outcome) {

    public String id() {
        return node + ":" + number;
    }

    /** For one that has left no record. */
    TaskState ended() {
        return ended(status, Json.object());
    }

    public TaskState ended(@Nullable ObjectNode lastStatus, ObjectNode result) {
        return new TaskState(
                node, number, action, description, startMillis, runningNanos, caller, cancelled, lastStatus, result);
    }

    ObjectNode toJson(boolean detailed) {
        ObjectNode json = Json.object()
                .put("node", node)
                .put("id", number)
                .put("type", "transport")
                .put("action", action);
        if (detailed && status != null) json.set("status", status);
        if (detailed) json.put("description", description);
        ObjectNode headers = json.put("start_time_in_millis", startMillis)
                .put("running_time_in_nanos", runningNanos)
                .put("cancellable", true)
                .put("cancelled", cancelled)
                .putObject("headers");
        if (!caller.opaqueId().isEmpty()) headers.put("X-Opaque-Id", caller.opaqueId());
        return json;
    }
}
