# A switch doubled a schedule beyond the limit of snapshots

**Found by** an independent test of rebuilds.

**How it showed.** An index whose schedule keeps 300 snapshots could be rebuilt and switched. Both indices together would then need 600, of the 500 that a bucket holds.

**Cause.** Only a change of settings checked the sum, and a target's schedule counts from its switch.

**Fix.** The start of a rebuild and its switch check it too.

**Cost.** Such a rebuild, split or shrink needs a shorter schedule for one of its indices.

**Test.** `RebuildIT.aRebuildMayNotDoubleAScheduleBeyondWhatTheBucketHolds`.
