# A follower took a restored bucket for its leader's future

**Found by** an independent review of the causes of faults.

**How it showed.** The leader's bucket was put back from a backup. The follower said `SYNCING` without the new writes, and a planned promotion lost them. Once the leader's numbers passed its own, it dropped the last copy of 30 documents, or its node ended on a file name that was used twice.

**Cause.** It knew its leader by uuids, which a backup keeps, and compared only counters.

**Fix.** Owner records and the catalog name [who wrote each stretch of their history](../descent.md). The follower checks that before it touches a new term's files, and with each read of the catalog. At a fork it pauses, and takes nothing.

**Cost.** About 12 bytes in an owner record for each term that has published, up to 256, and one read of it for each new term. It needs feature level 4. Below that, only a leader whose numbers are behind is noticed.

**Test.** `RegionRecoveryTest.aLeaderThatIsPutBackFromABackupPausesItsFollower`, `DescentTest` and `model/region-descent.pml`.
