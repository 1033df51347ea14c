package io.sluice.search.gather;

import io.sluice.search.message.NodeAnswer;

/** What became of some of a search's shards. */
sealed interface Part {
    /** The stopwatch started before the call was sent. */
    record Answered(Peer peer, NodeAnswer answer, Stopwatch sent) implements Part {}

    record Failed(Target target) implements Part {}
}
