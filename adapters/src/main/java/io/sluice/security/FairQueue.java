package io.sluice.security;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Runs the tasks of several sources in turn, so that one source's flood fills only its own queue. Any thread may call it. */
final class FairQueue<S> {
    private final Executor runner;
    private final int mostForOneSource;
    private final SequencedMap<S, Queue<Runnable>> waiting = new LinkedHashMap<>();

    FairQueue(Executor runner, int mostForOneSource) {
        this.runner = runner;
        this.mostForOneSource = mostForOneSource;
    }

    /** Throws {@link RejectedExecutionException} if that source's queue is full. */
    void add(S source, Runnable task) {
        synchronized (this) {
            Queue<Runnable> own = waiting.computeIfAbsent(source, _ -> new ArrayDeque<>());
            if (own.size() == mostForOneSource) throw new RejectedExecutionException();
            own.add(task);
        }
        runner.execute(() -> next().run());
    }

    private synchronized Runnable next() {
        Map.Entry<S, Queue<Runnable>> turn = waiting.pollFirstEntry();
        Runnable task = turn.getValue().remove();
        if (!turn.getValue().isEmpty()) waiting.putLast(turn.getKey(), turn.getValue());
        return task;
    }
}
