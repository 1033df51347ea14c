# Fetching merges ahead

A merge replaces gigabytes that replicas have with gigabytes that they lack, and adds no document. We built three ways
to get it to them, and ran each through `bench/merge-wave`: 12 nodes, 16 shards of 40 to 92 MB, 1,000 updates/s, 800
searches/s and a cap of 120 requests/s, on ten cores of a busy machine.

## Publish it at once

Commit `09d09f0` takes out fetching ahead and the request budget's queue. The result is beside the shipped one in
[figures-0.1.0/merge-waves.md](figures-0.1.0/merge-waves.md): two minutes of staleness.

We expected replicas to refuse searches, and almost none did. The stall comes earlier: the checkpoint cannot be published
until the segment is uploaded, so the replicas are truly at the latest checkpoint while it grows old, and after 10 s the
primary refuses writes. There was even a stall of 22 s before the wave began, when only routine merges ran. Part of that is
ours: an urgent request that is slower than 10 MB/s is abandoned and sent again with twice the patience.

## Read ranges on demand

Commit `2f76fe3` uploads the segment ahead but fetches nothing. A replica opens it at once, and reads a 1 MiB block from
the store when a search first touches it. Blocks are kept on disk, and their requests go ahead of all background work.
It has no checksums and no filling in the background. We gave it the standard store's full 90 MB/s, since a slowed store
would have counted against every block.

| In the 60 s from the start of the wave | Ahead | On demand |
|---|---|---|
| Freshness p99 | 1.21 s | 13.9 s |
| Searches refused or failed | 0 of 47,776 | 28,391 of 47,941 |
| Routed search p99, of those answered | 100 ms | 4.7 s |
| GETs of segments | 84 | 2,352 |
| All requests a second | 61 | 102 |

The on-demand nodes were colder: in the 15 s before the wave they refused 86 searches and had a routed p99 of 3.3 s, some
of it from routine merges. So the latency row flatters fetching ahead. The count of requests does not depend on that, and
decides the matter: searches touched nearly every block within a minute, so each replica fetched the whole segment anyway,
in 28 times the requests, with search threads waiting for the budget. A 6 GB segment would be 5,700 blocks, and a wave over
1,200 replicas up to 6.9 million requests, or 38 minutes of the whole cap. Larger blocks trade that for 0.7 s a miss at
64 MiB. We did not try other block sizes. Fetching ahead stays.

## Two holes in fetching ahead

Both were found by reading the code, and each now has a test.

- **An outage released the merge.** The primary waited for every *healthy* replica. After 10 s without the store no
  replica is healthy, so the wait ended, and the next checkpoint needed a file that nobody had: a short outage would have
  lasted as long as the rest of the download. Now a replica that was healthy at any time during the merge's journey is
  waited for while the head lists it. Waiting for every listed replica would be simpler, but a copy that loads for an
  hour would then hold each merge for the stragglers' minute.
- **Streams were shared.** Priority decided who got the next free stream, but a wave or a new copy holds every stream for
  minutes. Routine merges and cleanup queued behind hundreds of parts, and a serving copy that fell 32 MB behind queued
  behind a new copy's whole shard. Now priority orders only the tokens, and each priority has its own streams.
