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
  The current figure is in [the manual](../docs/internals/cluster.md).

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

## A controller's own slowness

At 300 nodes a new controller [convicted 24 live ones](many-machines.md#14-a-new-controller-at-300). A test, [since replaced](successors-of-deleted-tests.md), ran
real controllers and agents on a test's clock, and reproduced two causes. Nodes that had not yet registered with the restarted
coordinator needed no witnesses, so 3 s of handshakes convicted all 291 of them. And when connections stalled and came back
one by one over 4 s, the first to return were witnesses against the last 23.

| Option | Verdict |
|---|---|
| A longer silence in a controller's first seconds | It slows the failover of a writer paused with the old controller, and does nothing for one that is overloaded later |
| Ask other nodes to probe the suspect | It spares a writer that only the controller's node cannot reach, whose writes from that node would then wait |
| **Scale the silence by how late other answers are** | Chosen. Dead and paused nodes give no answers, so they cannot lengthen it. A paused node waits up to 3 s past the last late answer |

Our first version measured the time between a node's answers. That includes the time in which it was not asked, so it now
measures from the first probe that went unanswered.

## Orders and a change of controller

A successor read the nodes' layouts, the old controller then took an order and acknowledged it, and the successor's first
layout replaced it. A controller killed just after acknowledging could also leave the order with no node that its successor asked.

| Option | Verdict |
|---|---|
| Repeat the order until it stays | What a drain first did. No wait is long enough, and each kind of order needs its own test for "stays" |
| Keep orders in the bucket or the coordinator | A new stored format, or no orders while the coordinator is down |
| Acknowledge once a majority has it | The successor would have to hear a majority first, which at 300 nodes is seconds on the path of a failover |
| **Acknowledge once every live node has it** | Chosen. Orders are rare and can wait, and the successor needs one answer, which its own node gives |

That alone is not enough, since a node can take the order after it has answered the successor. So a controller picks its epoch
before its first probe, and a node that has heard a higher epoch confirms nothing to a lower one, as in the first phase of
Paxos. The old controller's order then fails, and is sent to the new one.

At first the old controller still applied an order that it could not acknowledge. A primary began to move, the successor's
layout sent it back, and two healthy writers were sealed on the way. It now refuses orders once its own node has heard of the successor.
