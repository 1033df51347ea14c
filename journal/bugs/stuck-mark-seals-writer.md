# Deleting an index whose `begun/` marks were stuck sealed a healthy writer

**Found by** a lead from a reading of the code, and shown on real processes.

**How it showed.** The store failed PUTs of every key with `begun/` in it. An index was created and deleted. The deletion took 11 s, and another index's primary got a new term.

**Cause.** A takeover gave its mark up only once a trial had cleared the node, and under this fault the trials fail too. So it neither ended its term nor forfeited it, and whoever came next had to seal the writer.

**Fix.** The mark is also given up when the index is deleted or the shard is ordered elsewhere. No checkpoint exists by then, so a successor stores the mark itself. The deletion takes 1.3 s, and the other term stays.

**Cost.** None.

**Test.** `DeletionDuringTakeoverTest.whileItsBegunMarkCannotBeStored`, `FailedPrimaryTest.aNewShardThatMovesWhileItsBegunMarkFailsCostsNoSeal`.
