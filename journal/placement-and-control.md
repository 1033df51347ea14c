# Placement and the controller

## The problem

Any placement is safe, but only one is affordable. A replica node pays about two store requests a second for each writer
that it follows, so the shards of one writer must share their replica nodes, and must still do so after failovers and
rolling restarts. The controller also sits on the path of every failover, which has 2 s in all.

How its work was kept from growing with the cluster is in [growth.md](growth.md).

## Groups are explicit

A scoring allocator, which places each copy by weights, was considered and not built. Keeping shards together is a property
of the whole layout, and a score only encourages it. Instead, nodes are dealt into groups, each shard has a home group, and
a goal is derived from that. A separate, small step function moves the real assignment toward the goal. The groups and goals
travel in the layout, since a new controller that inferred them could guess differently and move terabytes.

The group size is fixed at four. Deriving it from the replica count would balance indices with no replicas better, but a
change to one index's setting would then regroup the cluster.

Three rules came from thinking through restarts:

- While a member is absent, a group's goals are frozen. Otherwise an index with one replica starts copying toward its new
  writer during a ten-second restart.
- A writer is displaced only by a member that serves more of the shards than the writer even holds. So a returning node stays
  a replica, except where the failover had to scatter the shards, and then they gather without any copying.
- A group is dissolved only when there is a whole group too many. With 12 nodes, losing one would otherwise move a third of
  the shards, and replacing it would move them back.

## What the tests found

- After a zone of a 1,000-node cluster was lost for good, there were 174 distinct sets of copies for 167 groups. The one short
  group kept whichever outside node already had each shard. Preferring the node that the group has already borrowed gave 167,
  for 7 more copies loaded (6,663 against 6,656).
- A copy that had begun to load counted as already on the disk, so a node with room for two shards took eight.
- Killing the controller and a writer together held writes for 5.0 s, because the dead controller kept the election until its
  session expired. Nodes now remove a leader that refuses connections, once half of a sample of nodes also miss its probes.
  The current figure is in [the manual](../docs/cluster.md).

## The coordinator keeps nothing

ZooKeeper turns away a client that has seen a later transaction than it has, and a member refuses a leader whose epoch is
below one that it has accepted (`ZooKeeperServer.processConnectRequest` and `Learner.registerWithLeader` in 3.9.6). Both
happen after a wipe or an old disk. Since every entry belongs to a live session, a member simply starts empty every time,
restarts empty when it has had no quorum for ten seconds, and a node replaces its session when its entries are missing. The
rare cases thus take the same path as an ordinary restart. The cost is a new election after each restart of a lone
coordinator, during which the old controller works on. In a drill that paused one member while the other two restarted empty,
the third stayed out of the quorum after it woke, and followed again 14 s later, once it had restarted itself.

## Failure detection does not use ZooKeeper's sessions

A session takes 4 s to expire, and says nothing while the coordinator is down. The controller's own probes see a kill in
milliseconds. Their weakness is that a controller which is paused or cut off sees everyone fail. So its clock skips its own
pauses, a verdict needs answers from other nodes to probes sent after the failure, and without the election it acts only
while it hears a majority. Two controllers would be safe, but they would take shards from each other in turn.
