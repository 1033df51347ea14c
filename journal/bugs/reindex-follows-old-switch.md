# A reindex followed a switch from before its start

**Found by** an independent test of upgrades and tools.

**How it showed.** A switch was undone, and the old index took more writes. During a later reindex the alias was moved by hand to the rebuilt index, or to a clone of it. The job reported success, with matches missing or stale.

**Cause.** Any index whose lineage named the job's index passed for the target of a switch that had just happened.

**Fix.** A job notes the catalog's version at its start, and follows only a switch that came later. Noting the outdated targets, as a reindex does for its destination, would miss a clone that is made meanwhile.

**Cost.** Eight bytes for each shard at the end of a job's order, where 0.4.0 does not read.

**Test.** `SwitchesInARowTest.aJobFollowsNoSwitchFromBeforeItsStart`.
