# The first runs on separate machines

The plan was 12, then 48, then 300 nodes. Machines were not to be had for the first half hour, and neither rehearsal was clean,
so 300 was not tried. The figures are in docs/scale.md. All nodes had 2 cores.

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
within a second. One whose successor had been a writer stopped them for 0.9 s. This is not fixed. A longer warm-up of the write path, the JDK's
ahead-of-time cache, and sending a new node its searches gradually are untried.

## 4. A queue bounded in bytes, not in time

At 48 nodes one successor ran out of CPU: merges and the compiler filled both cores, on a host that was stealing some. A shard's queue may hold
64 MiB, which we had taken for a few seconds of work. There it was more than the 30 s that a write waits. From then on writes timed out before
their turn, and were still applied, so the queue stayed long. One shard acknowledged nothing for 55 s, and not one write got a 429. Most bulks touch most
writers, so the median acknowledgment of the whole cluster was 16 s.

A shard now refuses new requests while the first in its queue has waited 5 s. We did not lower the bytes, since a fast node needs them for large bulks.
`ShardQueueTest` covers the refusal, but it has not been seen to cure the stall. We tried to bring the stall back on the old commit by starving a
writer of CPU. Some writes timed out, but its shards failed over, which made the comparison useless.

## 5. A recorder that waited for ever

After the second run with power cuts, `check record` was still waiting on one connection, to a node whose power had been cut, long after its 70 s limit.
The likely cause is that the JDK client's timeout ends with the headers, and a machine without power closes nothing. The limit now covers the whole answer.

## Seen, and left

- While 48 cold nodes took the first load, `_cat/indices` was red twice, though no node had failed over. Health counts a node that does not answer
  within a second as missing, which is the likely cause.
- When a zone of 16 nodes returned, its cold nodes refused some 40,000 searches in a minute, and were up to 12 s behind.
