package io.sluice.search.gather;

import io.sluice.load.Congestion;
import io.sluice.runtime.Moment;
import io.sluice.search.message.NodeAnswer;

/** What became of some of a search's shards. */
sealed interface PartialResult {
    /**
     * A node has answered.
     *
     * @param sent just before the call was sent
     * @param congestion of these shards, as far as this answer shows it
     */
    record Answered(Peer peer, NodeAnswer answer, Moment sent, Congestion congestion) implements PartialResult {}

    record Failed(Target target) implements PartialResult {}
}
