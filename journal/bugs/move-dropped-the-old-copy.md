# A moving copy was dropped as soon as its replacement died

**Found by** two independent tests, of the core and of the bucket.

**How it showed.** The target of a move or drain was killed while it loaded. The healthy old replica went at once, and the drain said `done`.

**Cause.** `CopySteps.dropSurplus` counted only living nodes of the goal as still catching up, so a dead one counted as done. The shards that had not yet had their turn lost the dead node from their goal, and were dropped as if no node could take them.

**Fix.** A working copy stands in for each place that waits for an absent node, whether that node is in the goal or would be if it were here.

**Cost.** A drain waits for an absent node until it returns, is replaced or is drained too. `GET _drain` says so.

**Test.** `InterruptedMovesTest`: `theOldCopyOutlastsTheDeathOfItsReplacement`, `aDrainWaitsForTheOnlyNodeThatCanTakeItsCopies`.
