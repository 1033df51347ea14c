# A write that failed everywhere kept a node's own failing log from being tried

**Found by** an independent test of [the trials of writes](failing-key-deposes-node.md).

**How it showed.** A new index's owner records failed on every node, and one node's log failed too. Its primary did not move, and writes got 503. 0.2.0 does the same.

**Cause.** Only the oldest failing write was tried. Two other places looked no further either. A node that had been blamed put the blame on its oldest write, which would have kept it unfit after its own fault. Health took a writer to be stopped only if the oldest write was the writer's.

**Fix.** Each kind of key has its own trials, with their own pauses. Within a kind the writes take turns. Blame stays with the write that earned it, and health looks at all. The write is now saved after 5 s, as it is with no other fault.

We decided against trials for each write. On a store that fails most requests of all nodes, each trial is a chance to blame the wrong node.

**Cost.** In an outage, a trial every 8 s for each kind of key that is stuck, where there was one in all.

**Test.** `WriteTrialsTest`: `aFailingLogCountsBehindWritesThatFailEverywhereAndOnlyWhileItFails`, `aClaimIsTriedBehindClaimsThatFailEverywhere`.
