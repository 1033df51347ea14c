# Growing to 300 and 1,000 nodes

Two rehearsals on 12 and 48 machines could not show what grows with the square of the cluster, or what a wave of 6 GB segments
does. We read the code for the first and simulated the second. The present figures are in
[figures-0.1.0/simulated-scale.md](figures-0.1.0/simulated-scale.md).

## What would have broken at 300

| Found by reading | Its size at 300 nodes, calculated | Now |
|---|---|---|
| Request shares were part of the layout, and moved with the number of nodes that were merging | Up to hundreds of members, sent to every node twice a second | Each probe carries one node's share, from running totals |
| Every layout, and every refused connection, made the controller probe every node | Up to 10,000 calls a second | The nodes concerned and 16 others |
| A node that missed the controller asked eight others at random, twice a second | 4,800 new TLS connections a second | Eight fixed nodes ask each other |
| Every node dialled every dead node ten times a second | 1,000 attempts a second on each, with a zone down | Not while the layout says that it is gone |
| Handshakes ran on the event loops, all side by side | 300 for a new controller or writer, and about 700 for each node as traffic starts | Their own threads, oldest first. A queued one is neither silence nor cause for complaint |
| Each change copied the layout's maps | All shards, on every node | Persistent maps, from a library |

`ControllerDrill` gave the evidence for the third and fifth. On starved cores the old code did not settle even at 48 nodes: one
controller after another heard too few nodes in its first 6 s and resigned. The new code, run beside it, took office once. At 300
the old code ran the drill out of file descriptors. Our first drill failed with the new code too, which took 147 live nodes for
dead: the coordinator shared the nodes' process, and 300 sessions with TLS reconnected at once. The drill's coordinator then ran without TLS. It
[has it again](bugs/checks-weaker-than-promises.md), in a process of its own.

We considered a call that each node holds open until it has news, in place of its nudges. It would save the controller 300 incoming
handshakes, but a connection with a call outstanding sends pulses, which would cost more than the probes that it saved.

## The controller did too much

- A replica whose downloads were held back was rebuilt after 60 s. Its reads of packs into memory do not count as progress, and
  at 20 KB/s there was next to none. But it had nearly all its files, and two other replicas served. It now gets ten minutes.
- The rehearsal's zone is started again after 45 s, and on cold machines that is close to the 60 s after which nodes are given up. A
  few seconds more would dissolve groups and rebuild a third of all copies, and undo that as the nodes returned. We do not know that this
  happened at 48 nodes. The loss of a fifth of the nodes is now waited out for ten times as long. The price is that a shard with one
  replica may be left with only its primary for that time.
- A copy may serve once it is within 10 s, and from then on it was sent its full share of searches. That is the likely cause of
  the 6.8 s of freshness after the zone's return. It now counts as loading until it is within 1.5 s.

Rebalancing was not to blame: a returning node takes nothing back, and no copy moves.

## Sizes that are only numbers

Scaling every byte down by 1,000 would have reused the fault simulation's model whole, but timeouts, hedging and the gap between
ranges are all set in real bytes. So files are holes of their true length, and only manifests are stored. The price is that followers
still read each pack into the heap, which makes a simulated second of 1,000 nodes take about three.

## What the simulation found

On 12 nodes, whose steady figures for each node were those of 300 and 1,000. The model's shards merged in step for the first and third
findings, which is harsher than it is now.

**Every merge finished last.** On 1 Gbit/s links the wave's freshness p99 was 64 s, and replicas refused searches. We expected a full
link. In fact each upload's final request queued behind all parts of the node's other uploads, so five merges appeared at once.
Replicas fetched them in different orders, one was ready minutes before another, and the writer gave up on the "straggler". Serving
the oldest transfer first brought the p99 to 2.28 s, and shortened the wave at 10 Gbit/s from 106 to 65 s.

**The rest was the link.** A pack gets no more of it than one stream of a merge does.

| Streams for large merges | Wave at 10 Gbit/s, s | Freshness p99 at 1 Gbit/s, s |
|---|---|---|
| 8 | 64 | 1.76 |
| 4 | 124 | 1.44 |
| 2 | 247 | 1.26 |

The wave has 900 s, so a fixed small number was enough, and we built no control loop. Four later gave 1.58 s in the test of one group, and
it is now three. The price is that one large merge alone moves at 270 MB/s at most.

**A wave kept finding the cap.** With the store's cap lowered from 120 to 66, the p99 was 1.89 s and 2,072 requests were refused. Each node
recovered its whole share a second after a 503, and even with no share it sent one request a second, which for 12 nodes was more than the
7 to spare. Large merges now keep a gap that doubles with each burst and halves in 30 s: 1.17 s and 582 refused, in a wave of 698 s in place of 215.

The test of this runs one seed, and was suspected of passing by luck. Over 124 others the worst minute's p99 ran from 1.12 to 1.36 s against its limit of 1.5, the wave
took 307 to 546 s of 900, and nothing was refused.

**Sixteen shards on a writer missed five requests a node.** The updates for each node were the same, but every shard rewrites its
small segments at each few refreshes, so a writer filled more packs, and each is read by three followers.

| A pack is full at | A phase for each | Requests/s a node | Freshness p99, s |
|---|---|---|---|
| 4 MB | 4 MB/s | 5.84 | 1.14 |
| 8 MB | 4 MB/s | 5.27 | 1.18 |
| 12 MB | 4 MB/s | 5.11 | 1.21 |
| **8 MB** | **8 MB/s** | **4.90** | **1.20** |
| 12 MB | 8 MB/s | 4.70 | 1.27 |

The second, third and last rows ran on 24 nodes. The choice rests on the model's merging, which is fitted to shards with three times the updates.

## Two streams for large merges

With three, the test of one group on a link of 1 Gbit/s had a freshness p99 of 1.37 to 1.50 s over twelve seeds, against its limit of 1.5. With two it is 1.27 to 1.36 s, and the wave takes as long there, since the link bounds it. At 10 Gbit/s a
group's wave takes 213 s in place of 145, and that of 400 merges of 6 GB takes 247 s.
