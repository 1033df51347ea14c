package io.sluice.replication.message;

/**
 * How far a copy is with one pending merge.
 *
 * @param progress it changes for as long as the copy is getting nearer to having the merge
 */
public record MergeReport(String key, State state, long progress) {
    public enum State {
        FETCHING,
        /** Fetched, checked and warmed. */
        READY,
        /** The object is missing or has the wrong bytes, at more than one try. */
        BAD
    }
}
