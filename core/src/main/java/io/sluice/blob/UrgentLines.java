package io.sluice.blob;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Lines up the urgent requests whose number grows with a node's shards. Sent all at once, they would queue inside the client
 * beside the log, run out of time there, and make a sound store look dead. Waiting here counts against nobody. For fibers only.
 */
final class UrgentLines {
    private static final int MOST_STREAMS = 64;
    private static final int FEWEST_STREAMS = 4;

    /** A fiber that runs this long after it could have shows that the node is short of processors. */
    private static final long LATE_MILLIS = 20;

    private static final double KEPT_WHEN_LATE = 0.75;
    private static final double ADDED_WHEN_PROMPT = 0.5;

    /** Each shard has keys of its own under this. Elsewhere, many shards may ask for one key, such as their old writer's head. */
    private static final String SHARD_KEYS = "shards/";

    /** A request this old gets a line apart, since a key that gets no answer holds a stream for longer at each try. */
    private static final long OVERDUE_MILLIS = 1_000;

    private record Name(String keys, boolean overdue) {}

    private static final class Line {
        final SequencedSet<Signal> waiting = new LinkedHashSet<>();
        int underWay;

        void wakeFirst() {
            if (!waiting.isEmpty()) waiting.getFirst().raise();
        }
    }

    private final Fibers fibers;
    private final Map<Name, Line> lines = new LinkedHashMap<>();
    private double streams = MOST_STREAMS;

    UrgentLines(Fibers fibers) {
        this.fibers = fibers;
    }

    /** Waits for a stream, and returns what gives it back. {@code since} is when the request was first tried. */
    Runnable enter(String key, long since, Runnable checkWanted) {
        Name name = new Name(key.startsWith(SHARD_KEYS) ? SHARD_KEYS : key, fibers.millis() - since >= OVERDUE_MILLIS);
        Line line = lines.computeIfAbsent(name, _ -> new Line());
        Signal turn = new Signal(fibers);
        line.waiting.add(turn);
        try {
            while (line.underWay >= streams || !turn.equals(line.waiting.getFirst())) {
                turn.await(Fibers.FOREVER);
                checkWanted.run();
            }
            line.underWay++;
        } finally {
            line.waiting.remove(turn);
            advance(name, line);
        }
        return () -> {
            line.underWay--;
            advance(name, line);
        };
    }

    /**
     * Takes how long after its answer a request's fiber got to run. On a node that is short of processors, more
     * streams get no more done, and only slow each request. A store that is slow makes no fiber late, and needs them all.
     */
    void onResumed(long lateMillis) {
        double before = streams;
        double next = lateMillis >= LATE_MILLIS ? streams * KEPT_WHEN_LATE : streams + ADDED_WHEN_PROMPT;
        streams = Math.clamp(next, FEWEST_STREAMS, MOST_STREAMS);
        if (streams > before) lines.values().forEach(Line::wakeFirst);
    }

    private void advance(Name name, Line line) {
        line.wakeFirst();
        if (line.waiting.isEmpty() && line.underWay == 0) lines.remove(name);
    }
}
