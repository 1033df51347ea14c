# A planned promotion fenced the leader and never opened

**Found by** an independent test of the project's own leads.

**How it showed.** One damaged set of synonyms, which no index used, left both regions refusing writes until an operator forced the promotion. Both were green.

**Cause.** The leader was fenced before the follower had tried to take over its catalog, and nothing could lift a fence.

**Fix.** The catalog is taken over first. An unreadable attachment that no search here needs is left out, and health says so. A promotion that meets a lasting fault behind the fence, or has not ended after 30 s with the link up, gives up and lifts its fence.

**Cost.** Lifting needs feature level 4 at the follower.

**Test.** `RegionRecoveryTest.aPlannedPromotionThatCannotEndGivesTheLeadBack` and `model/region-give-up.pml`.
