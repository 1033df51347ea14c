package io.sluice.blob;

import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Lines up the urgent requests whose number grows with a node's shards. Sent all at once, they would queue inside the client
 * beside the log, run out of time there, and make a sound store look dead. Waiting here counts against nobody. For fibers only.
 */
final class UrgentLines {
    static final int STREAMS = 64;

    /** Each shard has keys of its own under this. Elsewhere, many shards may ask for one key, such as their old writer's head. */
    private static final String SHARD_KEYS = "shards/";

    /** A request this old gets a line apart, since a key that gets no answer holds a stream for longer at each try. */
    private static final long OVERDUE_MILLIS = 1_000;

    private record Name(String keys, boolean overdue) {}

    private static final class Line {
        final SequencedSet<Signal> waiting = new LinkedHashSet<>();
        int underWay;
    }

    private final Fibers fibers;
    private final Map<Name, Line> lines = new HashMap<>();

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
            while (line.underWay >= STREAMS || !turn.equals(line.waiting.getFirst())) {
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

    private void advance(Name name, Line line) {
        if (!line.waiting.isEmpty()) line.waiting.getFirst().raise();
        else if (line.underWay == 0) lines.remove(name);
    }
}
