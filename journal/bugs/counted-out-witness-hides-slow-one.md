# A witness that had been counted out hid one that was slow

**Found by** an independent test of [the fix for blank witnesses](blank-witness-hides-slow-one.md).

**How it showed.** One of three nodes was cut off. The store lost a log's last slot, its writer died, and the other witness was paused. The first node took the office and the shard, and a get of the acknowledged document answered 404.

**Cause.** A witness learned that it had been counted out only from a layout, and a node that is cut off gets none. So its old count was believed.

**Fix.** It goes by its leases, which also hold what it has read in the roll. It has followed a writer only if, ever since it last heard from it, it has had word that it counts as alive. Having no word for 4 s counts as being away.

**What failed.** We first made every takeover wait for all absent witnesses. Writes then resumed later than `ElectionTest`, `SignsOfLifeTest` and `GrowthTest` allow after two pauses, a partition or a silent zone.

**What remained.** A witness that stayed in the cluster, but missed the writer's last notes, was believed until [a later fix](witness-missed-last-notes.md).

**Cost.** A failover waits up to 8 s if a witness is silent and the usual ones have been away since the writer's last note.

**Test.** `WitnessesTest.aWitnessThatWasAwayDoesNotHideASlowOne` and `SignsOfLifeTest.aNodeThatReturnsByTakingOfficeKnowsThatItWasAway`.
