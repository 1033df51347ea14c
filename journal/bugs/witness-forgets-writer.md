# A witness of many writers forgot a dead one before its takeover

**Found by** an independent test of the core, with 36 writers in one zone and a node in each of two others.

**How it showed.** A writer died and the store lost its last slot. Both witnesses were healthy and had heard of it, yet the shard opened without the acknowledged write.

**Cause.** A witness kept the 32 writers that it had heard from last. With names that sort by zone, all writers choose the same witnesses, and the live ones pushed the dead one out at once.

**Fix.** A note goes only when the bucket shows that no shard needs that log, by the janitor's rule. Beyond 32 notes, each new writer makes the witness review the two oldest. A larger limit would only have moved the loss. We first meant to wait for the log's end in the head, but cleanup notes none for a writer that leaves nothing to delete.

**Cost.** Beyond 32 notes, a few reads at cleanup's priority for each new writer.

**Test.** `LogEndTest.aWitnessOfManyWritersForgetsOnlyLogsThatNoShardNeeds`.
