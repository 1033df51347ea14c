# Refreshes in phases

## Problem

A writer refreshed all its shards at one instant, so that they shared a pack and a head. With five shards that is right. With 100 it gave a freshness p99 of 1.40 s and a median of 0.91 s, although a third of the cores were idle on average. Each second had one burst of 100 flushes, and then one round that waited for the slowest of eleven packs. Writes queued behind the burst too: their p99 was 501 ms.

We had put this miss down to CPU, and had made merges much cheaper first. That was needed, but it was not the cause of the median.

## Options

| Option | Verdict |
|---|---|
| Every shard on its own clock | One object for each shard [doubles the requests](log-and-packs.md) at the usual shape |
| A phase for every eight shards | Counts idle shards, so a writer with many quiet indices would make eight times the requests for nothing |
| **A phase for each pack that the writer fills in a second, up to eight** | Those packs were separate requests already. Only heads are added |

Phases alone would have queued behind each other, since one fiber stored a round's packs and then its head, about 120 ms in all. So `Packer` now uploads one batch for each phase side by side, and `Publisher` only writes heads, each naming whatever has been stored by then.

## Result

[The same run](writer-cpu.md#the-second-profile) then had a p99 of 1.17 s, a median of 0.67 s and acknowledgments within 295 ms, for 91 requests/s in place of 68. A writer with five or six standard shards fills about one pack a second, and behaves as before.

## What overlapping changed in the protocol

- Cleanup may not pass the first pack that is still being uploaded, though a later one may be published already.
- A head can now be written while a checkpoint's pack is on its way. A merge used to leave the pending list when its checkpoint was put into a pack, so such a head would have named it neither as pending nor in a checkpoint, and replicas would have deleted what they had just fetched. It now leaves the list when the pack is stored.
- Eight heads a second each woke the fibers of 100 copies. An entry that a copy has seen before now wakes nobody.

## The size of a pack

In the simulated cluster of 1,000 nodes a writer has 16 shards, and 4 MB packs cost 5.85 requests/s a node against a target of 5. Packs of 8 MB gave 4.90. But with them the real writer of 100 shards had five phases and a freshness p99 of 1.38 s, where it had had 1.15 s (G1, one run each). The first cluster is short of requests and the second is not, so the size now follows the writer's share of the cap.
