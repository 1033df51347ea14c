# After a restart, four disks stayed full while four others were nearly empty

**Found by** a run on 32 machines.

**How it showed.** Eight groups each had one shard of 10 GB and some small ones, on disks with 25 GB to use. All nodes restarted, and eight of them came back only nine minutes later, with another restart. Four nodes then held two large shards each, refused
writes with 429 and limited all searches, while four others held none. Nothing moved in the six minutes that were left.

**Causes.** There were three.

1. After a restart of all nodes, a shard's size is 0 until a copy serves, and the first plan comes before that. So every node passed for having room, and a node that holds a copy is never asked again.
2. The planner reckoned a node's reserve as if a shard were one segment: 11.8 GB, where the nodes kept 7.3. With a quarter added to the copy, even an empty disk had no room for a shard that 28 like disks held. So neither `FullDisks` nor
   the balancer found a taker, and neither logged anything. The run did not record the disks' total size. We inferred from the nodes' reserves and that silence that it was large enough for the 5 GiB limit on segments to apply.
3. Only single copies left a full disk. That scatters a shard over the groups, and uses up the room that a whole shard could have had.

**Fix.**

1. `UnknownSizes` keeps a shard to the nodes that have its files until its size is known, for a minute at most. A shard on no disk goes to the group with the fewest of its index, and its replicas wait for a sibling's size.
2. From feature level 4 a copy reports its largest file, and the planner reckons the reserve as the node does.
3. `CrampedShards` gives a shard a new home when its group is short of room for two copies and another has room for all. Balancing moves no shard into such a group.

We first meant to drop the quarter's margin for copies that are needed. That would have weakened a rule of the manual to make up for a wrong figure.

**Cost.** A tagged field in a copy's status. After a full restart, a copy with no files begins to load some seconds later, and a writer that lacks a shard gets its primary by a hand-over. While no node has room, a shard has fewer replicas, where it used to fill a disk.
Below level 4 the second cause remains. A shard that is on no disk and has no sibling on one is still placed without its size, and is moved a minute after it has filled a disk.

**Tests.** `TightDisksTest`, all of whose cases failed before. With one part of the fix left out, five of its seven fail for the first, five for the second and one for the third. `StatusDeltaTest.theControllerLearnsOfTheLargestFileToWithinAnEighth`. The fix has not been run on the machines.
