# The old leader was never fenced

**Found by** an independent test of regions.

**How it showed.** The promoted index was rebuilt and deleted before the lost region came back. Both regions then took writes for good. So they did if the old region had rebuilt its index behind the cut link, and the new leader's alias then led to both.

**Cause.** The duty to fence was in the promoted index's entry, and named one index. A follower copied an alias whatever that meant in its own cluster.

**Fix.** A deletion hands the duty on to the catalog. The fence covers each index that has taken the old leader's place, by a switch, a name or an alias, and no rule follows those. A follower joins no alias that has another meaning here.

**Cost.** Below feature level 4 that deletion is refused, and only a switch's target counts as having taken the place.

**Test.** `RegionRecoveryTest.theOldLeaderIsFencedThoughThePromotedIndexIsDeletedFirst` and `MirrorTest.theOldLeadersRebuildIsFencedAndNeitherFollowedNorGivenTheAlias`.
