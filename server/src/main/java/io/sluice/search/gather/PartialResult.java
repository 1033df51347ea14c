package io.sluice.search.gather;

import io.sluice.runtime.Moment;
import io.sluice.search.message.NodeAnswer;

/** What became of some of a search's shards. */
sealed interface PartialResult {
    /** The moment is just before the call was sent. */
    record Answered(Peer peer, NodeAnswer answer, Moment sent) implements PartialResult {}

    record Failed(Target target) implements PartialResult {}
}
