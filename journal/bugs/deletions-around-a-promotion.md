# Deletions of scripts went the wrong way around a promotion

**Found by** an independent test of the changes to regions.

**How it showed.** Between a planned promotion and the follow back, each region deleted one script. Afterwards the new leader had lost both, and the old one still had the script that the new leader had deleted.

**Cause.** A successor put the old leader's deletions off together with its changes, and took them once it was followed. And a region sees a deletion only by comparing with its own last look, which an old leader has never had.

**Fix.** A successor passes over a deletion for good. A region that begins to follow its successor takes back what it lacks, and deletes what the successor's notes show that it had from there and has no longer.

**Cost.** A script that the old leader deletes in that time comes back, and must be deleted at the new leader.

**Test.** `MirrorTest.betweenAPromotionAndTheFollowBackOnlyTheNewLeadersDeletionsCount` and `anOldLeadersDeletionDoesNotCrossOnceThePromotedIndexIsGone`.
