# A large merge was published that no replica had checked

**Found by** an independent test of the bucket and the disks.

**How it showed.** The only replica had been without the store for 12 s when the merge ended. It then refused searches until it had fetched it.

**Cause.** A merge waited only for replicas that served at some time after it ended, and went ahead if there were none.

**Fix.** If none has served, it waits for every replica that is listed, which covers an outage of the whole store too. A `_forcemerge` whose replicas all fail to load answers 503 with the cause. If none lives, the primary reads the object back, and stores it again if its checksum is wrong. Waiting for a replica instead would stop all merges of a cluster that has lost its other node. An index that asks for no replicas relies on the store's check of the upload.

**Cost.** Large merges wait while a shard's only replicas are loading, stale or out of room. While it has none, each is downloaded once.

**Test.** `StuckWorkTest.aMergeWaitsForAReplicaThatLostTheStoreBeforeItEnded` and `aMergeThatNoLiveReplicaCanCheckIsReadBack`.
