# A clone of a machine answered beside its original

**Found by** the work on [the lease](paused-cluster-wakes.md), and then shown on real processes.

**How it showed.** A running node was copied with its disk, name and address, and started on the same bucket under its own coordinator. It lacked three aliases that the original had acknowledged. No write was lost.

**Cause.** The same name, address and disk passed for a restart, which needs no challenge.

**Fix.** Only the lock on a node's folder shows that its last process has ended. Half of a process's number now stands for that file and the kernel's boot id (`Incarnations`), and the challenge is skipped only if that half is unchanged for all the roll's live nodes. A clone waits while its original has a controller. The rule that let [a restarted majority](one-node-blocks-restart.md) start would have let it in after 15 s, and [is gone](half-the-nodes-block-restart.md).

**What remains.** A clone of a machine's memory has the same boot id, and the same running processes too. [Only its address](memory-clone-passes-for-a-restart.md) tells it from its original.

**Cost.** If all nodes are lost at once, the next start waits 8 s after a reboot or with a wiped disk, and always on systems other than Linux.

**Test.** `SuccessionTest.aCloneDoesNotTakeAnOutageOfTheStoreForTheEndOfItsCluster` and `IncarnationsTest`.
