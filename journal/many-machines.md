# Runs on separate machines

The plan was 12, then 48, then 300 nodes, all with 2 cores. Sections 1 to 5 come from the first rehearsals, on 12 and 48, and neither
was clean. Sections 6 to 9 come from a second set, on 12, 20 and 48. Its complete run on 48 (`d6b8688`) had a freshness p99 of 1.34 s, search p99s of 92 and 385 ms, and 99.76% of searches answered.
Sections 10 to 12 come from two more rehearsals on 48, and the rest from the run on 300. figures-0.1.0/scale.md has the figures of the last.

## 1. The generator's own handshakes

The first run on 12 nodes (`78091ee`) had a routed p50 of 3 ms, broken every half minute by seconds in which it was 2 s or more. The
generator's own delay reached a second at the same moments, and it had 4,900 connections open where 550 did the work. A short stall
made its pool open up to 256 connections to each node. On loopback without TLS that had cost nothing. Here the handshakes lengthened the
stall, and the connections expired after 10 s, ready for the next time.

Search lanes now keep at most 16 TLS connections to a node, for five minutes. The p99 of the generator's delay over a run fell from 176 ms to
1.2 ms. Nodes still accept any number of handshakes at once, so a client with such a pool can do the same to them.

## 2. A freshness of 67 s that was not

One second of that run reported markers 67 s old, just after a held node was let go. That would break P3 if a copy had been answering.
`_cat/shards` lists the *target* of a move as relocating, where OpenSearch lists the source, and the generator waited for markers on it while it
loaded. We inferred this from the timing and the code, and made the generator skip such a row. The worst in the next run was 8.9 s.

## 3. Cold JVMs

With every node restarted under full load, latency was seconds for most of a minute. C2 took 50 to 75% of a core. We guessed at TLS, whose
ciphers are fast only once C2 has compiled them, but they were 4% of a cold node's samples, and no method was above 3%.

The collector matters. One pair of 80 s runs from a cold start, on the same 12 machines, G1 first:

| | Searches failed, of 256,027 | Routed p99 in seconds 50 to 60 | Node cores in seconds 70 to 80 |
|---|---|---|---|
| G1, `-Xms1g` | 0 | 161 ms | 9.7 |
| ZGC, the default | 2,692 | 6,226 ms | 11.2 |

One pair does not outweigh the warm p99 for which ZGC was chosen, so the default stands.

Failovers look like the same problem. A kill whose successor had never been a writer stopped writes for 2.9 s, though the shards were claimed
within a second. One whose successor had been a writer stopped them for 0.9 s. Nodes now rehearse the write path when they start.

## 4. A queue bounded in bytes, not in time

At 48 nodes one successor ran out of CPU: merges and the compiler filled both cores, on a host that was stealing some. A shard's queue may hold
64 MiB, which we had taken for a few seconds of work. There it was more than the 30 s that a write waits. From then on writes timed out before
their turn, and were still applied, so the queue stayed long. One shard acknowledged nothing for 55 s, and not one write got a 429. Most bulks touch most
writers, so the median acknowledgment of the whole cluster was 16 s.

A shard now refuses new requests while the first in its queue has waited 5 s. We did not lower the bytes, since a fast node needs them for large bulks.
`ShardQueueTest` covers the refusal, but it has not been seen to cure the stall. We tried to bring the stall back on the old commit by starving a
writer of CPU. Some writes timed out, but its shards failed over, which made the comparison useless. The later runs had no stall. They had no 429 for a
write either, so it was the cheaper and warmer writer that kept up, and the limit is still unproven under load.

## 5. A recorder that waited for ever

After the second run with power cuts, `check record` was still waiting on one connection, to a node whose power had been cut, long after its 70 s limit.
The likely cause is that the JDK client's timeout ends with the headers, and a machine without power closes nothing. The limit now covers the whole answer.

## 6. Judging with the store's journal

The judge needs every log slot and manifest to rule on P3, P4 and P5, and the journal kept every body for it: some 450 GB at full scale.
We weighed three ways out.

| Option | Why not, or why |
|---|---|
| Keep only the recorder's shards | They share logs and packs with the rest, so the store would have to understand the formats |
| A separate small run with the journal | It is what we had, and says nothing about cleanup under the real load |
| Read the journal as it grows, and delete what has been read | Chosen. After the run on 12 nodes the kept bodies were 50 MB, and the record 51 MB |

So the rules about the bucket are judged for every shard under load, and not only for the recorder's. One thing did not split by member: a
quiet shard's manifest lies under the shard, and the head that names it may be on another member. The reader finds such a manifest by its
envelope and checksum at the end of the object.

The first verdict was 34 violations, all in the recorder's last 20 s. We had stopped the reader while the recorder's final audit was still writing.
With the rest of the journal read, and the same history, there were none.

On 48 nodes the verdict was 18 violations, and it stands. The examples that it printed were pairs of events on two machines, out of order by 2 to 32 ms or past the
tolerance by 1 to 3 ms. The seven members' clocks turned out to be up to 104 ms apart, and one gained 6 ms every four minutes. We had taken them to agree better than a
request takes. Subtracting the offsets, measured once at the end, cleared the 18 and made one new case early in the run, where that drift had not yet built up. We did not
go on fitting clocks until it passed. We later ran chrony on the store's machines, which then agreed within a millisecond, and the next records passed.

The recorder also used to ask any node about any shard, and its shards were not the ones that we broke. It now asks the nodes that hold its
shards, and the victims are those nodes.

## 7. A held replica that was not left alone

The controller rebuilt a copy that had made no progress for 60 s, and a slice on its way into memory is not progress. So the held replica never
got 200 checkpoints behind. We first tuned the fault to let a pack through each minute, which worked on one machine (250 behind). The
controller then learned to wait ten minutes while another replica serves, and the plain fault came back.

## 8. The harness as the bottleneck, twice

- **The generator.** On 12 nodes, searches took up to 10 s for a minute while the nodes' CPU fell. The generator's own delay was 130 ms, and its
  machine spent 1.7 cores in the kernel. We blamed a slow host and too few threads. On 48 nodes, with its threads a quarter busy, a generator stalled
  again, and all but stopped doing so once its heap had grown to its 9 GB. Touching fresh memory in these virtual machines is the likely cause. With a heap
  touched in advance there were no more stalls, but touching 8 GB took so long that one rehearsal started with no load. The timeline now counts slow searches by node: a slow generator delays all alike.
- **The store.** On 20 nodes the merge wave filled all four cores of one of two store machines, and packs waited behind merged segments: 8.8 s of
  freshness. The 48 had seven.

## 9. A node that has just started

It got its full share of searches the moment that its copies served, and for 10 to 40 s could not carry them. With 32 client
connections to a node, searches waited (p99 3.6 s across 12 nodes when four returned) and all were answered. With 96, the p99 was 1.4 s and some got a 429.

On such a node the compiler took 0.3 to 0.7 of a core, the event loops 0.3 to 0.6, and the search threads, which run at a lower priority, 0.2 to 0.4.
The rehearsal, which we had suspected, took 0.1 or less. In the run on 20 nodes we lowered the priority of the compiler and the rehearsal by hand on three
of the six returning nodes. They had 190, 754 and 2,594 slow searches, against 2,181, 2,879 and 4,599. Hosts differ by as much, so that was only a hint.
[A slow start](slow-start.md) was the cure: a planned restart on 48 machines then failed no search, where it had failed 1,673.

## 10. A successor that could not read

By chance we held back the downloads of the very node that was to succeed the killed writer. It took 27 s to read the log, and afterwards stalled writes for 5 to 12 s again and again until we let it go.
We think those were reads of its own log slots, which follow a hedged write. The controller saw nothing wrong, since small requests were answered at once.

| Option | Verdict |
|---|---|
| Pick other victims | That hides a real fault: a link that works, slowly |
| A deadline on every takeover | A long replay would be abandoned for being long, and the later stalls would stay |
| Any overdue request marks the node | A slow uplink during a bulk load would move the writer for ever |
| **An overdue read marks it** | Chosen. A healthy writer hardly reads |

Our first version gave such a node a minute's penalty, and we took that for a bound on the moves. Its test went through eight successors in 24 s, because the controller turns to nodes outside the group. Each abandoned
takeover now gives the next one longer. With the same two faults, writes then resumed in 6.3 s and not 31.

## 11. Downloads that starved searches

Single nodes answered slowly for a second or two, at times all three replicas of a group together. The worst of those seconds went with downloads of merged segments, which ran at the usual priority, and so
above the searches. On low-priority threads, a wave's refused searches fell from 744 to 88 and its routed p99 from 196 to 93 ms, while its freshness p99 rose from 1.54 to 1.84 s (one run each).

In profiles of two seconds each, the slow seconds that were left had a download under way, the kernel at 0.7 of a core and the host stealing 0.3, and no priority of ours reaches either. So downloads now also slow to 50 MB/s while searches queue. That first ran on 300 machines, and its effect alone is unmeasured.

## 12. The last replica

Three zones and groups of four put two nodes of a third of the groups in any one zone. With it gone, such a shard's last replica had three shares, and 26,000 searches were refused in 50 s while its writer took none. With the
primary's copy standing in, it was 2,600.

That was right at 48 nodes and wrong at 300, where a share of the whole-catalog searches is six times the work. Writers fell over 5 s behind, and one shard took no write for 45 s. A gatherer now stops using a primary that has been late. In the
first 45 s of losing the zone again, the acknowledgment p99 was 2.9 s and not 8.8, and the longest gap 4.3 s and not 12.3. The first loss had also taken the controller, so not all of that is the change. We had no machines left for the return.

## 13. Whole-catalog searches at 300

We had expected 0.93 of a core on a replica, from a model of one on loopback. Its process took about that, but the tunnel took up to 0.8 more, and in the first steady minute three of four whole-catalog searches were refused.
There were machines for one run only, so we replaced classes in the running JVMs, and gave restarted nodes the same code in their jar.

| From second | Change | Whole-catalog searches answered a second, of 400 | Acknowledgment p99 | Kept |
|---|---|---|---|---|
| 180 | None | 187 | 541 ms | |
| 315 | Always retry after a 429, remember stragglers longer, and keep the primary in reserve for every wide search (`4a9fc5a`) | 258 | 8,913 ms, and a starved writer was failed over | No |
| 530 | The first two alone | 161 | 485 ms | Yes, on reasoning: they show no gain here |
| 950 | Ping a busy node only after 500 ms | 171 to 192 | 518 to 971 ms | Yes. One busy node's packets between nodes fell from 3,900 a second to 1,900 |

Our first guess was a few slow hosts, which gatherers could avoid. The three worst nodes turned out to be one group, the one with the most items, so there was nowhere to go but its writer. Our second was that pings fed the overload. They did, at
several for each waiting call, but other groups were as near their limit, and one is enough to fail every search. So what is missing is capacity in the largest groups, and we see three ways to it, none built:

- Place shards by their size and traffic, and not by their number.
- Give a hot shard a fourth replica in a quiet group.
- Gather in two levels, so that a node gets a few large packets where it now gets 133 small ones a second.

We also tried to measure the cluster at half the searches. Eleven of the 16 generators missed their start, so there is no figure.

## 14. A new controller at 300

After the coordinator's outage, the first node to register became controller with nine nodes answering, and connected to the rest while it carried its searches. Five seconds later it convicted 24 live nodes, whose probes had not come back within 3 s
and some of which had not registered again. Their writers failed over, which cost time and nothing else. The drill with 300 idle nodes had not shown it. [The fix](placement-and-control.md#a-controllers-own-slowness) came later, and has not run on that many machines.

## 15. The released code on 12 machines

With the fixes above, and writes that [no longer wait for a flush](acknowledgment-tail.md), we ran the complete agenda once more at the smallest size. The steady acknowledgment p99 was 281 ms, and writes resumed 0.7 s after a kill.
That says nothing about the 1,012 ms and 11 s at 300 nodes, since a node of 12 has a twenty-fifth of the whole-catalog work, and we had no machines left to find out.

Two things showed that we did not fix. With a zone lost, the routed p99 was 1.3 to 1.5 s for nine seconds, though every search was answered. Nearly all the slow ones were on one node, which had restarted 21 s before and had now lost a replica of its group. And the held replica, which showed 105 checkpoints behind,
showed 1 once its writer had failed over, because a new primary numbers its checkpoints afresh. It was still shown as refusing, and the manual now says that the count can be too low.
