# Going back to 0.4.0 deleted a history that had been mended

**Found by** an independent test of upgrades and tools.

**How it showed.** At feature level 1 a shard's `history` was damaged and put back. Health was green and rewinds worked. The node then went back to 0.4.0, which deleted every chapter.

**Cause.** A term that finds its list lost [goes on in the spare place](damaged-history-is-deleted.md). It kept the joined list there, and blanked the only place that 0.4.0 reads.

**Fix.** At level 1, such a term copies each list to the usual place before it counts as stored, once the lost one is joined or has expired. Moving back within the term would not do: the spare wins a tie, and `model/history-places.pml` shows the loss. Until the list is mended, 0.4.0 treats the damage as it always did, so mend it before going back.

**Cost.** A second write for each change of the list, until that term ends or the level is raised.

**Test.** `HistoryFaultsTest.aMendedListIsWholeInItsUsualPlaceWhileThereIsAWayBack`.
