# A paused cluster woke and served beside its successor

**Found by** the work on [two clusters](second-cluster-unnoticed.md), and shown on real processes.

**How it showed.** A second cluster started on the bucket of one that was wholly paused, with the same node name. When the first woke, both answered without refreshed writes for about 3 s.

**Cause.** Heads list copies by name, and a probe of any controller told a node that its name was still its own. The woken controller also overwrote whatever roll it found.

**Fix.** The roll is a lease. A probe confirms a name only if its controller has found its own roll within the 8 s for which a newcomer's mark must stand. Otherwise the node reads the roll itself, and without that neither serves nor confirms a refresh. The roll is replaced only with `If-Match`. A controller whose lease has lapsed treats a stranger's roll as a newcomer does, but waits and does not exit, since the strangers may be its own cluster across a partition.

The first attempt had been given up because a store outage would stop searches after 1.5 s. That holds only if the lease also backs the list of indices. The name alone lasts 10 to 12 s into an outage, which is longer than any proof.

| Also considered | Against it |
|---|---|
| Heads that list processes, and not names | A change of a released format, 10 s for refreshes after each restart, and the two clusters still take shards from each other |
| A takeover from a stranger waits out its proofs | The stranger's copies draw new ones from any head that lists their name |

That left [a clone](clone-skips-the-lease.md), and a lease that reads of the catalog [could prolong](roll-fails-on-one-side.md).

**Cost.** The controller reads the roll every 2 s, not 5, and before each write of it. While it cannot reach the store, every node reads the roll each second.

**Test.** `SecondClusterIT` and `SuccessionTest.aControllerThatWakesUndoesNoOrderOfItsSuccessor`.
