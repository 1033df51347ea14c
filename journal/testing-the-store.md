# Testing the store

## Conditions that are not atomic

On MinIO with two pools, 91 of 681 acknowledged writes were lost. Its source shows why: a PUT to a new key picks a pool at random, weighted by
free space, and takes the key's lock only in that pool. The old start check sent its conditional writes one after another, so it passed.

Two racers that are merely sent together both won for 12 to 45 of 100 keys, though equal pools allow 50. Our first guess was that the rest did not
overlap. MinIO takes its lock before it reads the body, so each racer held back the last byte of 20 KB until all had lined up, and we worked out that eight
would miss once in 128 times. The test on real pools passed three times, and then a node started on two pools. Only then did we count:

| Races that had two winners, on a busy machine | 2 racers | 4 | 8 | Cold starts refused |
|---|---|---|---|---|
| The last byte is held | 10 of 60 | | 10 of 60 | 1 of 16, with four races |
| **The whole request is held**, connected and signed | 14 of 60 | 34 of 60 | 139 of 180 | 16 of 16; 60 of 60 with six races |

Before it picks a pool, MinIO looks for the key in every pool under a read lock. A racer that comes after another has the write lock waits there, and then
finds the key. So a slow body closes the window that it was meant to open, and what counts is that the headers arrive together.

Six races still miss two pools about once in a thousand starts, by arithmetic, and a supervisor restarts a refused node until that happens. Racing longer at every start
would tax all sound stores. So a node that sees two winners leaves a mark, with no condition, and a start that finds the mark makes thirty races. A pass deletes it.

| Who races while the cluster runs | Against it |
|---|---|
| Every node, each minute | A dozen requests a minute each. Twelve idle nodes have 36 a minute to spare in all |
| The controller alone | No test while the coordinator is down and no controller lives, though writes go on |
| A node before its first write in a while | About a round trip more in every failover |
| **The controller, and each node that has written in the last minute** | Chosen. An idle cluster pays a dozen requests a minute, whatever its size |

The verdict goes to the other nodes by a call, and not through the bucket, whose conditions are what has just failed. A mark in the catalog would
also need a command to clear it. A restart tests again, and so clears it. A condemned node stays up, since its searches are still right.

A false verdict would stop all writes, so the race uses a key that nobody has used, and no request is retried. One fixed key for each node was the first
idea. A delete that lands late, between two honest winners, rules it out.

## Checksums

Content-MD5 needs no change to multipart uploads, but takes a core for each 600 MB/s, which is 13 ms of freshness for a full pack. CRC-32C is what each
index file already has. Checksums of pieces can be joined by arithmetic, so a pack's costs no read, and it reaches back to the moment when Lucene
wrote the file. Parts cut files, so each is read once for its checksum, and their join must equal the files' before the upload is completed. Until
then a file that had rotted on the disk was noticed only if its change time had moved.

## A store that works in part

Health was one clock, reset by any answer, so a node whose GETs worked looked well. Now each request keeps its own run of failures.

Counting a failing write against its node is not enough. Replicas only read, so they always look better than a writer, and a store that refuses
everybody's packs would pass the primaries round for ever. A stuck writer therefore asks a peer to try the like under `probes/`. Two things went wrong
with that, both found by `PartialStoreIT`:

- When a fault on all nodes ended, the peer's trial succeeded before the writer's next retry, and the writer was deposed just as it recovered. Now it
  must also fail once more afterwards.
- A writer that could not write never met its seal, and went on retrying its log 90 s after the failover. It now reads its head while it is stuck.

A 503 SlowDown or 429 ends a request's run of failures, so a node that got nothing else was never blamed. Six seconds of nothing else now count as failing.
With the cap of four nodes cut to 8 requests a second for 50 s, 674 requests were throttled and no primary moved.

For cleanup we first meant to give up on a refused request. Health would then have had to remember a failure that nothing was retrying, and to forget
it by a timer. Instead each step retries for ever on a fiber of its own, and the round goes on without it.

## Deletes and the budget

S3 counts each key of a batch. We tried batches of 100, near a node's share, in the simulated merge wave at 55% of the cap, where freshness must stay under 1.5 s.

| | Seeds over 1.5 s |
|---|---|
| Before | 7 of 90 |
| Batches of 100 | 4 of 10 |
| Batches of 1,000, charged for each key, with cleanup's steps side by side | 15 of 90 |
| That, and a longer wait for starved background work after a 503 | 7 of 60 |
| That, but merges and cleanup are silent for 4 s after a 503 | 7 of 60 |
| **That, but silent for 1 s, or 2 s if it repeats** | 4 of 60 |

The samples are small, and no variant removes the tail: at that cap the urgent requests alone are refused now and then.

## Sharing the races of a joint start

A start took about 80 requests, 60 of them racers. When 300 nodes start together that is eight seconds of the whole cap, and races that are throttled must be run again.

| Option | Verdict |
|---|---|
| Keep a verdict in the bucket for a minute | Weaker: a pool can be added between a stop and a start |
| Race only before a node's first write | Adds the races to a failover, and a node would join a cluster that it must then leave |
| **Nodes that start together share one series** | A node accepts only a pass that it saw under way, through the same address. It still makes the other 20 requests itself, since its permissions may differ |

The racer keeps a marker in the bucket, which only a node that passed deletes. Our first version also took a changed marker for a pass, since on a busy start the next racer creates it again at once. But on the very stores that
the races look for, two nodes can both create it, and the second would have passed the first's followers. Now only absence counts, and a newcomer looks before its other checks, which leaves the marker absent for long enough to be seen.

Twelve nodes that started together under a cap of 120 made 401 of these requests, and none was refused. Before this and the [pacing](retries-under-a-low-cap.md#pacing-by-refusals) they made 1,807, and 782 requests were refused. The start took 17 s against 21, one run each.

While testing this we found that a 404 whose body was cut had no error code, so it counted as a refusal and ended the start. The client now reads an error's body itself.

## A file that cannot be read for a pack

One shard's unreadable file failed the upload of a shared pack, and with it the writer. A new pack without that shard would move the other shards' files, whose places are noted by then, and an earlier try may still land. So the pack
is stored under the same key with zeros in that shard's slice. Either version is right for the others, no head names the slice, and the shard forfeits.
