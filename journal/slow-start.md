# Starting slowly

On 48 two-core machines, 98% of the unanswered searches went to nodes that had just restarted. In the planned restart, the node's copies were
announced about 10 s after its start, it refused 1,673 searches in the next seven seconds, and then it was well. The earlier rehearsal
([cold-start.md](cold-start.md)) had not helped searches. A cold node cannot be made to carry its share at once, so we stopped asking it to.

All figures are from `bench/failover.py` on a shared machine, with ZGC. A pair ran side by side, on six cores each, and each figure is one run. That
generator opens few connections, so an overload shows as latency and not as 429s. [figures-0.1.0/scale.md](figures-0.1.0/scale.md) has what was run on separate machines.

## Options

| Option | Result | Kept |
|---|---|---|
| Rehearse over sockets while other replicas serve, then start the copies in steps | Routed p99 in the worst 5 s: 17 ms against 1,851, in a pair at 270 searches/s a replica. At 1,500, one after the other, 75 against 5,112. We did not measure the two halves apart | Yes |
| The optimizing compiler at nice 10 | After a restart at 450/s, 26 ms against 53. In a cluster that started cold under 550/s a replica, the worst p99 was 5.0 s against 8.3, and the backlog cleared a few seconds sooner | Yes. Each is one pair, but an earlier trial on separate machines pointed the same way |
| No rehearsal before a returning node has caught up | It served after 5.9, 4.4 and 4.0 s against 9.9, 6.7 and 4.4, in turns with no rehearsal at all standing in for a later one | Yes. A node with an empty disk still plays two rounds first |
| The rehearsal at a low priority | Not tried. A thread inherits its maker's priority, and the JDK's shared pools make threads on whichever thread needs one | No |
| Pass a search to another replica instead of refusing it at the door | Not tried. A node already passes searches on once its queue is 10 ms long, so the queue fills only when that does not help. And if the event loop is what is short, passing on costs more than refusing | No |
| Hold the copies back without rehearsing | Not tried. The compiler works only on code that runs | No |

## Who decides

The node knows how it is doing, and only the controller knows whether a shard can do without it. So the node reports a percentage, which never falls, and the
controller starts that share of its copies. It keeps no state for this, and its successor goes on from the same step. The copies stay in the layout's
`loading` list, which routing, health and `_cat/shards` already heed.

The steps go by the process's CPU. Queue delay says that a step was too large only after searches have paid for it.

We first held a copy only while at least half the shard's replicas were warm, so that none would carry over twice its share. But four nodes span three zones, so a
third of the groups lose two nodes with a zone, and those would have had no slow start. Their one replica has carried everything for the whole outage, and waiting
only prolongs that. Now one warm replica is enough, unless it reports that its searches are queueing. That early start has only deterministic tests: at 3,000
searches a second the one replica still kept up.

## What the rehearsal reaches

In its 20 s it played 13 to 16 rounds of 250 searches when the machine was busy, and 34 when it was not. Alone on two cores, a round's searches took 1.9 s at first and 0.4 s by the
tenth. The compiler still takes 0.3 of a core for the next 20 s, as real searches reach code that the scratch shard does not.

A node that could not wait counts as warm once its steps are done, even if it was idle meanwhile. A whole cluster that starts under load is as slow as before, but for the compiler's priority.

## The two slow failovers

On 48 machines, writes resumed 3.3 s after a kill and 6.4 s after a loss of power. The logs and the generators' timelines give:

| Seconds after the verdict | Kill | Loss of power, whose verdict takes 3 s |
|---|---|---|
| The new writer's head is stored | 0.7 | 0.5 |
| The shards are claimed | 1.1 | 0.9 |
| The last shard's first acknowledgment | About 3 | About 3.4 |

The clocks of the machines differed by up to 0.1 s. Nothing waited on a dead connection that we could see. Both successors had been among the slowest nodes before the fault, with 5 and 9% of a core stolen,
and used 1.7 to 1.9 cores afterwards. Three other successors had claimed after 0.5 to 0.7 s. Here a takeover takes 1.6 s of CPU in its first second: a third is the compilers', a
fifth the replay and the first flush, and a quarter the store's client with its new connections.

| Tried | Longest write gap |
|---|---|
| The successor on one core | 0.95 s |
| The same after up to 400 rounds of rehearsal, not 64 | 1.15 s, and no less CPU |
| The successor left 0.4 of a core by other processes | Over 8 s, at either priority of the compiler |

So we put both down to slow machines, which is an inference, and found no cure beyond the compiler's priority. A node now logs how long each replay took.
