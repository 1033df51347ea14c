# Two copies that could not be loaded held up every drain

**Found by** an independent test of the bucket. A review noted that draining the last node gave no reason.

**How it showed.** With a damaged object in each of two moving shards, no other copy moved, and `_drain` showed only `done: false`.

**Cause.** A shard kept its turn for as long as it had more copies than its goal, and a copy kept its place among a node's two loads for as long as it was loading.

**Fix.** `Turns` counts a shard only while its loads get somewhere: not after 10 s without progress, nor once it has failed on two nodes. That covers failed, stalled and absent targets, and shards with no primary. `GET _drain` and `sluice drain` give a `reason` when a shard waits for more than a download.

**Cost.** Stuck loads that recover together can briefly exceed the pace.

**Test.** `InterruptedMovesTest.copiesThatCannotBeLoadedHoldUpNoOthers`, `DrainObstaclesTest`.
