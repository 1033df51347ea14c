# The tail of acknowledgments

## Problem

The p99 was about 250 ms on an idle machine, 438 ms on 48 two-core machines and 1,012 ms on 300, against a target of 300. We blamed sellers' feeds of 500 operations, behind which other bulks queue.

## Where the time went

We timed each step of each batch on one writer with 16 shards, two cores, 1,050 updates/s and 300 searches/s. One run for each column, of about 41,000 small batches, on a shared machine.

| Milliseconds | Before | After | Before, a busy loop on each core | After, with them |
|---|---|---|---|---|
| A small batch, from its arrival until it is appended, p99 | 59 | 19 | 190 | 55 |
| The same without those behind a feed on their shard | 59 | 18 | | |
| A feed, the same stretch, median | 35 | 35 | 169 | 122 |
| From the append until the log confirms it, p99 | 216 | 221 | 224 | 219 |
| Acknowledgment p99 | 239 | 224 | 407 | 287 |

Only 42 of those batches waited behind a feed, and 212 with the busy loops. The rest of the tail was flushes:

- A capture held its shard's lock until its flush was over.
- A large flush ran outside that lock so that writes could go on. They did not, since each begins with a look-up by id, and that shared a monitor with the flush.
- A batch that waited for either held one of the node's two write threads. So two of them stopped all of the writer's shards.

## Change

Writes need only wait until the capture's content is settled. Lucene sets aside all buffered documents and deletes before it flushes any, but has no callback for that instant. The first file that the flushing thread creates comes after it, so the lock is released there. `ShardWriterTest` fails if a version of Lucene lets a later write in, and `PrimaryShardTest` checks the same under racing updates and deletes. Look-ups have a lock of their own, and the second flush is gone.

A hedge of a log slot is refused if the first try has landed and only its reply is slow. We then dropped that reply and read the slot back, which could take longer than not hedging. Now the reply and the read race. We could not see that in runs with one writer. In a model of the standard store alone, with writers that take no time, it takes the p99 from 235 to 227 ms for a bulk that touches 3 writers, and from 274 to 260 ms for 17. Without hedging those are 261 and 350 ms. So at full scale the store and the log's interval leave about 40 ms for everything else.

## Result

Both changes together, [with writers short of CPU](figures-0.1.0/steady-state.md#writers-that-are-short-of-cpu), taking turns with the commit before:

| | `f9886c7` | `fab4f10` |
|---|---|---|
| Acknowledgment p99, ms | 583, 426, 6,066 | 390, 339, 494 |
| vCPUs kept waiting by the host, s | 158, 4, 1,975 | 2, 1, 184 |
| Freshness p99, ms | 1,201, 1,200, 2,943 | 1,215, 1,190, 1,247 |

The hosts differed, and the third run of the old commit says nothing about it. Like for like, it is 426 against 339 and 390 on a quiet host, and 583 against 494 on a busy one. With cores to spare and a refresh every 250 ms, `2d41d01` had 262, 254 and 246 ms and `fab4f10` had 238, 242 and 250, which overlap. Freshness did not change: 398, 387 and 420 ms against 437, 392 and 393.

## Feeds, which are what is left

We built this and did not keep it. A long batch ends early once a small request has waited 20 ms, answers for its first operations, and its router sends the rest as a new batch. Each batch still has one stamp and one log record, so retries are as before. But each part waits for the log.

| Three turns each, short of CPU | `9c34c87` | Ending long batches early |
|---|---|---|
| Acknowledgment p99, ms | 379, 393, 382 | 319, 293, 348 |
| Its p99.9 | 502, 523, 531 | 923, 832, 879 |
| A feed's median | 390, 404, 383 | 807, 766, 772 |

It gains 60 ms at the p99, still misses the target in two runs of three, and doubles the time of every feed, which the p99 hides only because feeds are one bulk in 200. A bulk load into a live index would pay the same.

The primary could go on with the rest by itself, with no wait for the log. A receipt would then cover part of a batch, and a successor would have to finish it. That changes what a log record means, and we did not build it.
