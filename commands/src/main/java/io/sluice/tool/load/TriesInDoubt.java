package io.sluice.tool.load;

import io.sluice.tool.load.BulkSender.Action;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The tries that may yet be applied, though their actions were sent again. Such a try would undo whatever was written to its ids
 * meanwhile, so a later action on one of them waits for its end, and so does the load's success. Any thread may call it.
 */
final class TriesInDoubt {
    private final Queue<Doubt> open = new ConcurrentLinkedQueue<>();
    private final Consumer<String> report;

    private record Doubt(Set<String> ids, String lines, CompletableFuture<Boolean> end) {}

    TriesInDoubt(Consumer<String> report) {
        this.report = report;
    }

    void add(List<Action> actions, CompletableFuture<Boolean> end) {
        Set<String> ids =
                actions.stream().map(Action::id).filter(Objects::nonNull).collect(Collectors.toSet());
        if (ids.isEmpty()) return;
        String lines = "a bulk of " + actions.size() + " from line "
                + actions.getFirst().line() + " to line " + actions.getLast().line();
        Doubt doubt = new Doubt(ids, lines, end);
        open.add(doubt);
        end.thenAccept(over -> {
            if (over) open.remove(doubt);
        });
    }

    void awaitThoseOn(List<Action> actions) throws IOException, InterruptedException {
        for (Doubt doubt : open) {
            if (actions.stream().anyMatch(action -> doubt.ids().contains(action.id()))) await(doubt);
        }
    }

    void awaitAll() throws IOException, InterruptedException {
        for (Doubt doubt : open) await(doubt);
    }

    private void await(Doubt doubt) throws IOException, InterruptedException {
        if (!doubt.end().isDone())
            report.accept("waiting until a try at " + doubt.lines() + ", whose outcome is unknown, is over");
        try {
            if (doubt.end().get()) return;
        } catch (ExecutionException e) {
            throw new IOException("cannot tell whether a try at " + doubt.lines() + " is over", e);
        }
        throw new IOException(
                "a node never answered a try at " + doubt.lines()
                        + ". It may still apply it, over later writes of those ids. Stop that node or let it wake, and load again");
    }
}
