package io.sluice.rest.document;

import io.sluice.error.SluiceException;
import io.sluice.write.Outcome;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Clients send a request again if it gets a 503, most without telling their callers. So it gets one only where that does no harm. */
final class Repeats {
    private Repeats() {}

    /**
     * Whether sending them all again is harmless, whatever became of them. Versioned writes must not be mixed with others, since only
     * those others would be applied a second time, and so out of order.
     */
    static boolean areHarmless(List<WriteRequest> writes) {
        return all(writes, WriteRequest::isPlain) || all(writes, WriteRequest::isVersioned);
    }

    /**
     * Many sinks give up for good if an item gets a 503. So the bulk itself fails if it has achieved nothing, or if its versions keep
     * what it has achieved from being done twice. Null if it keeps its 200.
     */
    static @Nullable SluiceException failureOfWhole(List<WriteRequest> writes) {
        if (writes.stream().noneMatch(WriteRequest::isUnavailable)) return null;
        if (writes.stream().anyMatch(WriteRequest::wasSaved))
            return all(writes, WriteRequest::staysRefusedOnceSaved)
                    ? unavailable("some writes of this bulk failed, and any of them may have been saved."
                            + " Send it again: its versions keep each from being applied twice")
                    : null;
        boolean harmless = writes.stream().anyMatch(WriteRequest::mayHaveBeenSaved)
                ? areHarmless(writes)
                : all(writes, write -> !write.addsEachTime());
        return harmless
                ? unavailable("no write of this bulk was acknowledged, and some may have been saved. Send it again")
                : null;
    }

    /** For a write that is a request by itself, and whose status is therefore the request's. */
    static void guardAlone(WriteRequest write) {
        if (write.outcome instanceof Outcome.Failed(SluiceException cause)
                && write.mayHaveBeenSaved()
                && !areHarmless(List.of(write)))
            write.outcome = new Outcome.Failed(SluiceException.unrepeatable(cause.reason()));
    }

    /** What to say in place of an answer that could not be made. A 4xx would say that nothing was applied. */
    static SluiceException unanswered(List<WriteRequest> writes, SluiceException cause) {
        String problem = ", but the answer could not be made: " + cause.reason();
        long saved = writes.stream().filter(WriteRequest::wasSaved).count();
        if (saved > 0)
            return SluiceException.afterSaving((saved == writes.size()
                            ? "every write was saved"
                            : "at least " + saved + " of " + writes.size() + " writes were saved")
                    + problem);
        String reason = "the writes may have been saved" + problem;
        return writes.stream().anyMatch(WriteRequest::mayHaveBeenSaved) && !areHarmless(writes)
                ? SluiceException.unrepeatable(reason)
                : unavailable(reason);
    }

    private static boolean all(List<WriteRequest> writes, Predicate<WriteRequest> test) {
        for (WriteRequest write : writes) {
            if (!test.test(write) && !write.wasTurnedAway()) return false;
        }
        return true;
    }

    private static SluiceException unavailable(String reason) {
        return new SluiceException(503, "unavailable_shards_exception", reason);
    }
}
