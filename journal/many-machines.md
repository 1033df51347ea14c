# Runs on separate machines

The plan was 12, then 48, then 300 nodes, all with 2 cores. Sections 1 to 5 come from the first rehearsals, on 12 and 48, and neither
was clean. The later sections come from the runs on 12, 20 and 48 that docs/scale.md reports. Machines were scarce: five of nine requests
for them were refused outright and three were met in part, so the 48 were together too late for 300 to follow.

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
go on fitting clocks until it passed. Members that stamp their journals from one shared clock would settle it.

The recorder also used to ask any node about any shard, and its shards were not the ones that we broke. It now asks the nodes that hold its
shards, and the victims are those nodes.

## 7. A held replica that was not left alone

The controller rebuilt a copy that had made no progress for 60 s, and a slice on its way into memory is not progress. So the held replica never
got 200 checkpoints behind. We first tuned the fault to let a pack through each minute, which worked on one machine (250 behind). The
controller then learned to wait ten minutes while another replica serves, and the plain fault came back.

## 8. The harness as the bottleneck, twice

- **The generator.** On 12 nodes, searches took up to 10 s for a minute while the nodes' CPU fell. The generator's own delay was 130 ms, and its
  machine spent 1.7 cores in the kernel. We blamed a slow host and too few threads. On 48 nodes, with its threads a quarter busy, a generator stalled
  again, and all but stopped doing so once its heap had grown to its 9 GB. Touching fresh memory in these virtual machines is the likely cause. A heap
  touched in advance is untried. The timeline now counts slow searches by node: a slow generator delays all alike.
- **The store.** On 20 nodes the merge wave filled all four cores of one of two store machines, and packs waited behind merged segments: 8.8 s of
  freshness. The 48 had seven.

## 9. A node that has just started

This is what remains. It gets its full share of searches the moment that its copies serve, and for 10 to 40 s cannot carry them. With 32 client
connections to a node, searches waited (p99 3.6 s across 12 nodes when four returned) and all were answered. With 96, the p99 was 1.4 s and some got a 429.

On such a node the compiler took 0.3 to 0.7 of a core, the event loops 0.3 to 0.6, and the search threads, which run at a lower priority, 0.2 to 0.4.
The rehearsal, which we had suspected, took 0.1 or less. In the run on 20 nodes we lowered the priority of the compiler and the rehearsal by hand on three
of the six returning nodes. They had 190, 754 and 2,594 slow searches, against 2,181, 2,879 and 4,599. Hosts differ by as much, so this is a hint and was
not adopted. Passing a refused search to another replica, which the 429 now comes before, is untried.
