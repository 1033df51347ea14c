package io.sluice.rest.admin.cat;

import io.sluice.rest.admin.task.TaskState;
import io.sluice.search.insight.Excerpts;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code _cat/tasks}. */
final class TaskTable {
    private static final Table<TaskState> COMMON = new Table<TaskState>()
            .show("action ac", "what it does", TaskState::action)
            .show("task_id ti", "its id", TaskState::id)
            .show("parent_task_id pti", "always -", _ -> "-")
            .show("type ty", "always transport", _ -> "transport")
            .show("start_time start", "when it began, in milliseconds since 1970", TaskState::startMillis)
            .show("timestamp ts hms hhmmss", "the same, in UTC", task -> Cells.timeOfDay(task.startMillis()))
            .offer("running_time_ns", "how long it has run, in nanoseconds", TaskState::runningNanos)
            .show("running_time time", "how long it has run", task -> Cells.millis(task.runningNanos() / 1_000_000))
            .show("node n node_id ni", "the node that took it", TaskState::node)
            .offer("id", "its number on that node", TaskState::number)
            .offer("user", "who sent it", task -> task.caller().user())
            .offer(
                    "client",
                    "the address that it came from",
                    task -> task.caller().address())
            .offer(
                    "x_opaque_id x",
                    "its X-Opaque-Id header",
                    task -> Excerpts.onOneLine(task.caller().opaqueId()));

    private TaskTable() {}

    static Table<TaskState> of(boolean detailed) {
        String meaning = "what it was asked";
        Function<TaskState, @Nullable Object> value = task -> Excerpts.onOneLine(task.description());
        return detailed
                ? COMMON.show("description desc", meaning, value)
                : COMMON.offer("description desc", meaning, value);
    }
}
