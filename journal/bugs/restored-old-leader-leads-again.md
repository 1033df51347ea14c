# An old leader that was put back from a backup led again

**Found by** the fixer of regions, by reading.

**How it showed.** After a promotion, the old region's bucket was put back from before its fence. Both regions then took writes for good.

**Cause.** The fence is in the old leader's own bucket, and nobody looked at it once it stood.

**Fix.** The new leader's controller reads that catalog every 3 s. If the old leader leads in an earlier era, the fence is owed again, as after a forced promotion. The old leader then counts as having gone back, so it can neither follow from its files nor be compared.

**Cost.** One request every 3 s, for as long as a promoted index leads. Writes that the old leader takes before the next look, or while the link is cut, stay in the fenced index. Nobody looks once the promoted index has been deleted.

**Test.** `RegionRecoveryTest.anOldLeaderThatIsPutBackFromBeforeItsFenceIsFencedAgain`.
