# New replicas were placed on a node whose disk hung

**Found by** a check of [the fix for primaries](hung-disk-keeps-primary.md), and listed as a known issue.

**How it showed.** Creating an index waited out its timeout.

**Cause.** The planner kept only primaries off such a node, and a creation waits for every replica that has a node.

**Fix.** The node gets no new copy, from the planner or by a move, and a drain waits for it as for an absent node. It keeps the copies that it has. One that was placed in the 10 s before the hang was known counts as unassigned, with the reason, so a creation stops waiting for it.

**Cost.** Copies that went elsewhere move back once the disk answers.

**Test.** `FailoverTest.aNodeWhoseDiskHangsKeepsItsReplicasAndGetsNoMore` and `aMoveToAHungDiskIsRefusedAndADrainWaitsForIt`, and `ClusterHealthTest.aReplicaThatIsStillToLoadOnAHungDiskIsUnassigned`.
