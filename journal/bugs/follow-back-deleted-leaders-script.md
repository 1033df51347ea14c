# The follow back deleted a script that only the follower had deleted

**Found by** an independent test of regions and queues.

**How it showed.** A follower deleted its copy of a script, which the leader went on using for an index that nobody followed. Later the follower was promoted by plan. When the old leader followed back, it lost the script, with no copy, and its searches failed.

**Cause.** The fix for [deletions around a promotion](deletions-around-a-promotion.md) has the old leader delete what its successor once took from it and has no longer. The successor's notes did not say when it had deleted that. The follow back after a forced promotion went by the same notes.

**Fix.** The change that opens a promoted index also notes each item that the cluster took and lacks by then, by naming the cluster itself in `Following.sources`. That already meant that the other region has the only copy. Either kind of follow back leaves such an item alone. If the successor's notes are from below feature level 4, an older release may have made the planned promotion and noted nothing, so the old leader keeps a copy of what it deletes.

To drop those items from `taken` instead would have brought them back at the successor's next look. To keep a copy and delete all the same would still have failed the searches.

**Cost.** An item that is deleted between the promotions of two indices stays in the old region, and must be deleted there too. No format changed.

**Test.** `MirrorTest.whatAFollowerDeletedBeforeItsPromotionStaysAtTheOldLeader` and `aDeletionLeavesACopyIfAnOlderReleaseMayHaveMadeThePromotion`.
