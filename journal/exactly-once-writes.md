# Applying a retried write only once

## The problem

A node holds a write through a failover, so it must send it again without knowing whether the first attempt arrived.
Applying it twice is visible: a create answers "conflict" with itself, a version rises by two, and a late copy of an old
price overwrites a newer one.

## Options

| Option | Why not, or why |
|---|---|
| Never retry; answer 503 | The official clients resend a 503 to another node, so the duplicate still happens, outside our view |
| A request id stored in each document | Lost at the next write to that document, and the busiest 1% of items take almost half the updates |
| Every request id of the last minute | It goes in every manifest and grows with the load: about 3,700 outcomes at one shard's 62 updates a second |
| A low-water mark and receipts, counted for each sender | One shard that is stuck for 30 s holds the mark down, and every other shard keeps 30 s of receipts |
| **The same, counted for each sender and shard** | A shard keeps about one receipt for each sender. A test holds the state under 4,000 bytes after a batch of 500, and under 20 once the sender has been idle a minute |

Only the last was built; the others were rejected on paper.

## What the first sketch missed

- **A batch that wrote nothing can still be applied later.** Attempt 1 is delayed, attempt 2 is answered "conflict", the
  document is deleted, and attempt 1 then creates it. So a batch with an attempt in doubt logs its receipt even if it
  wrote nothing, and records have their own numbers, since such a record has no sequence number.
- **The mirror image.** A slow "conflict" from the old primary arrives while the new one applies the batch. So only the
  latest attempt's reply counts.
- **A 429 after an unknown attempt would be a lie.** The router goes on retrying, and the primary looks for a receipt
  before it checks whether the log has room.
- **Delete markers are not exact.** The model test first assumed that an expired marker stays gone, and all six seeds
  failed: the next primary finds it in the last checkpoint, with the age that it had then. Making expiry exact needs a
  log record for each expiry. The promise is "at least 60 s", so the model now expects exactly that return.
- **Held requests were resent together.** With a primary paused, writes on other nodes often waited for the whole pause
  (7 to 9 s) although the failover took 3. The first guess was a missed layout change. In fact the new primary had applied
  them at once, but the router had put every held request into one call, and a `wait_for` among them was waiting for the
  paused copy. A call now carries one client request.

## One batch at a time

A shard's batches take turns, so reading and parsing need no lock, and the lock covers only Lucene's indexing and the
append. The price is that one shard indexes on one core. On one thread of a busy shared 32-core machine, with 2 KB
documents and an in-memory log, a shard of up to 90,000 documents took:

| Step | Time, over three rounds |
|---|---|
| Index a new document, in batches of 750, with the flushes | 155 to 253 µs |
| Update one field | 135 to 236 µs |
| Capture after 62 updates | 9 to 19 ms |

An update splices the source's bytes and builds no JSON tree. The guess was that this would be much faster. It took 4 to
8 µs against 5 to 9 µs, which is nothing beside indexing. It stays because it leaves `49.90` and `1e3` as they were written.

## Sharing threads between indices

Shards first took turns with each other, and batches over 256 KiB had their own threads. That failed against a load
into 200 shards: an 8.7 MB bulk is only 20 documents for each, so its batches counted as small, and a live index's update
waited behind 200 of them. Indices now take turns first, and one index may hold three quarters of the request memory.

| Single updates of another index, 8 clients, 30 s | p50 | p99 |
|---|---|---|
| No load (8 s) | 0.11 s | 0.26 to 0.34 s |
| 36 bulk clients, turns by shard | 2.4 s | 8.9 s |
| 36 bulk clients, turns by index | 0.16 s | 0.42 s |

One run each, on three nodes with 1 GB heaps and `--processors 4`, the standard store, and a busy shared machine. In
both the excess got 429, and the loaded index ended with exactly the acknowledged documents.
