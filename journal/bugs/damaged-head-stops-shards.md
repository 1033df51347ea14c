# A damaged head turned all its writer's shards red

**Found by** an independent test of the cluster.

**How it showed.** The store changed or lost a running writer's head. Its shards stayed red, and the runbook did not say what to do.

**Cause.** A takeover must read the head. The writer had it in memory, but took the damage for a seal and only ended. An idle writer did not notice at all.

**Fix.** A writer that ends reads its head. If that is damaged or missing, it stores the last one that it knows, sealed, and an ordinary takeover follows. An idle writer ends once its node has read a damaged head twice. My first try had the writer confirm its log beforehand, but an empty slot is confirmed by a read of that very head.

**What remains.** A head that is damaged once its writer's process has gone must be put back by hand, as the runbook now says. If the reply to the last write of the head was lost too, the one before is put back. Every acknowledged write is then replayed, but a copy may have shown one that was never acknowledged.

We weighed three ways to mend a dead writer's head, and built none.

| Way | Against it |
|---|---|
| A follower's copy, from its last hint | It cannot show that this was the last head. A shard that only a later one listed would count as never published, and its log would not be replayed |
| The same, if the damaged object has kept the ETag that the follower read | That is sound, but covers only rot in the seconds before a failover. After a stop of the whole cluster nobody has a copy |
| A second key for each head | It must be stored before the head counts, which adds a PUT in a row to every refresh |

**Cost.** One read whenever a writer ends.

**Test.** `NodeStandingTest.aRunningWriterMendsItsHeadAndLosesNothing`.
