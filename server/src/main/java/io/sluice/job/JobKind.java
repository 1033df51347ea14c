package io.sluice.job;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;

/** The work of one kind of job. */
@FunctionalInterface
public interface JobKind {
    /**
     * Does the job, or the rest of it, on a thread of its own, and ends soon once it is cancelled. If it throws, it is tried again,
     * but it fails once it has thrown something other than a {@code SluiceException} three times without getting further.
     *
     * @return the result, whose {@code response} and {@code error} are shown with its task
     */
    ObjectNode run(byte[] order, JobRun run);

    /** Shuts out the earlier runners of a job that is being given up. */
    default void abandon(JobRun run) {}

    /** For how long after its end a job keeps its entry in the catalog, so that a repeat of its request finds it. */
    default Duration rememberedFor() {
        return Duration.ZERO;
    }

    /** Whether a job that has saved that checkpoint needs the index, by its uuid, to go over to the one that a rebuild has put in its place. */
    default boolean needs(byte[] order, byte[] checkpoint, String indexUuid) {
        return false;
    }
}
