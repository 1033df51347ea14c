# A retention that went during a takeover stopped the shard's history for the term

**Found by** [a search of new seeds](../new-seeds.md), in `HistorySimulationTest`.

**How it showed.** A job never ended, and the primary logged each second that its history "cannot be read". Once the retention was back, rewinds got no answer.

**Cause.** Taking the retention away cancels a new primary's reading of the list's two places. If it had read only the spare one, it took both for read, and never read the usual one that it was trying to replace.

**Fix.** `HistoryObject` reads again unless its last reading ran to the end. Our first guess, a read that the store had failed, did not fit the log.

**Cost.** None.

**Test.** `HistoryFaultsTest.aRetentionThatGoesWhileANewPrimaryReadsTheListCanComeBack`. The seed, 100060, showed it only with pools sized for 20 cores, so that story stands in for it.
