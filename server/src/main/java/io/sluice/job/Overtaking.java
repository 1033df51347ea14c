package io.sluice.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Guards a change that may need more time than a request has: the end of a restore, or the creation of a job's target. A client that has
 * given it up may have made, moved or deleted the same things through another node. So it is then made only if the catalog has had no
 * change but the work's own start. Thread-safe.
 */
public final class Overtaking {
    private static final String JOB_DROPPED = "request_given_up_exception";

    private final BooleanSupplier clientWaits;
    private final String type;
    private final String verb;

    /** The work's own changes between the next catalog that it shows and the one after. */
    private final AtomicInteger startsAhead = new AtomicInteger();

    private volatile long lastVersion;
    private volatile boolean answered;
    private volatile boolean repeated;

    /** For a restore, which shows it the catalog at its start too. */
    public Overtaking(Catalog atArrival, BooleanSupplier clientWaits) {
        this(atArrival.version() + 1, clientWaits, "snapshot_restore_exception", "restored");
        startsAhead.set(1);
    }

    private Overtaking(long lastVersion, BooleanSupplier clientWaits, String type, String verb) {
        this.lastVersion = lastVersion;
        this.clientWaits = clientWaits;
        this.type = type;
        this.verb = verb;
    }

    /** For a job that makes so many changes of its own, its entry in the catalog among them, before it creates its target. */
    public static Overtaking ofJob(Catalog atArrival, int ownChanges, BooleanSupplier clientWaits) {
        return new Overtaking(atArrival.version() + ownChanges, clientWaits, JOB_DROPPED, "created");
    }

    /** For a later runner. It cannot tell what has changed, nor whether the client was answered, unless that had left from the start. */
    public static Overtaking ofResumedJob(boolean wasUnawaited) {
        return new Overtaking(-1, () -> !wasUnawaited, JOB_DROPPED, "created");
    }

    /** If so, the job must not try again. */
    public static boolean hasDropped(SluiceException failure) {
        return failure.type().equals(JOB_DROPPED);
    }

    /** A client that is told that the work goes on has not given it up by leaving. */
    public void onAnswer() {
        answered = clientWaits.getAsBoolean();
    }

    /**
     * The same for an answer ahead of the job's result. After a pause of this node a client that waits looks like one that has left. Its
     * job may yet be dropped, so this blocks for the result, and throws that 503.
     */
    public void onNamingTask(Supplier<JsonNode> result) {
        onAnswer();
        if (!answered && result.get().at("/error/type").asText().equals(type)) throw dropped();
    }

    /** A request that was sent again has got the job's task, so it goes on whatever the first client does. */
    public void onRepeatAnswered() {
        repeated = true;
    }

    public UnaryOperator<Catalog> around(UnaryOperator<Catalog> change) {
        return before -> {
            Catalog after = change.apply(before);
            if (!after.equals(before)) requireNone(before);
            return after;
        };
    }

    /** Call it with each catalog that the work is about to change. */
    public void requireNone(Catalog catalog) {
        int ownChanges = startsAhead.getAndSet(0);
        if (clientWaits.getAsBoolean()) lastVersion = catalog.version() + ownChanges;
        else if (!answered && !repeated && catalog.version() > lastVersion) throw dropped();
    }

    private SluiceException dropped() {
        return new SluiceException(
                503,
                type,
                "nothing was " + verb
                        + ": the client may have given the request up, and other changes have been made since");
    }
}
