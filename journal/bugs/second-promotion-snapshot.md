# A forced promotion could leave a second snapshot

**Found by** the simulator, when another fix moved one of its schedules.

**How it showed.** A promoted index could not be deleted, since a snapshot of it was being taken although its promotion had ended.

**Cause.** Two controllers can make the same step, and each took a snapshot. Nothing named the loser's, which kept the index's files until somebody found it.

**Fix.** The change that ends a promotion deletes its other snapshots, and one that comes later is refused. Their names now have the era, which tells them from those of earlier promotions.

**Cost.** None.

**Test.** `RegionRecoveryTest.twoControllersLeaveOneSnapshotOfAForcedPromotion`.
