# A log that a successor can always replay

## The problem

With `refresh_interval: -1` and uploads of segments slowed to 200 KB/s, release 0.1.0 acknowledged 1.2 GB in 25 s. After a kill, every
successor ran out of its 1 GB heap, and so did every node after a restart. There were two faults.

- The writer looked at the wrong number. It counted the bytes since a shard's last *capture*, which says nothing while that capture
  is stuck, and one shard at a time, while a takeover reads what all shards wrote. Its metric said 1 MB.
- A takeover read the whole log into a list, to find its end.

## What a writer counts

It counts what a takeover would read: the bytes from the start in its last stored head. `LogLength` holds the rule, and the simulator
checks it against the bucket after each write, with limits as low as 512 bytes.

**Wait, or refuse?** A load at full speed meets the limit whenever publishing is the slower side, and a 429 there makes the client
send a megabyte again. So a write gives up its turn and waits for room, and gets a 429 only once there has been none for 3 s. Health
reports from then on too.

**Bytes are not the only cost.** We first meant to count bytes alone. But a get waited for an empty slot, and so did each refusal, which looks for
a seal first. A full log under retrying clients would so have grown by ten objects a second for as long as it was stuck: 6,000 reads
for a successor after ten minutes, or 50 s of a small cluster's cap.

| Option | Verdict |
|---|---|
| Refuse gets as well | A stuck upload would stop reads that have nothing to do with it |
| Weigh each slot as some bytes | It stops writes sooner, and still not the growth |
| **Read the head in place of storing an empty slot** | The head is sealed before the log, so an unsealed head proves more. A full log does not grow at all, and a GET is cheaper than a PUT. `takeover.pml` has the rule, and fails without it |

Slots with records are limited too, to 2,000. A limit of 600 would have done for the longest refresh interval, but one stuck shard would
then stop its writer's other shards after a minute even at a trickle of writes.

**How long.** The limit must cover half itself, at which shards publish early, plus what arrives during one publish. And a successor must replay,
flush and upload it in 10 s. `bench/stalled-load`, three nodes with 1 GB heaps, on a machine whose 24 cores had 20 to 115 runnable threads:

| Limit | Replay | Kills | From the kill until every shard acknowledges, s |
|---|---|---|---|
| 32 MB | One thread a shard | 4 | 3.2 to 7.6 |
| 96 MB | Every core | 15 | 3.5 to 13.2, with 5.9 in the middle. Two missed the 10 s, both beside another of our load tests |
| **64 MB** | Every core | 18 | 2.3 to 6.2, with 3.8 in the middle |
| The same again, after the last changes | Every core | 17 | 2.4 to 8.5, with 4.2 in the middle |

The limit has since come to depend on the cores. [Faster loads](short-listings.md#what-bounds-the-rate) set it last.

## Replay

The end of a log can be found only by reading along it, and that must be done many slots at a time. But a slot of the release can be
64 MB, and nothing says so beforehand.

| Option | Verdict |
|---|---|
| Sizes from a listing | Listings can be 30 s old, which is the part that matters |
| Sizes in the head or the slot's header | The release's logs have neither |
| Spool the log to the local disk | A takeover would then need free disk, and a full disk is one reason for takeovers |
| **Ask for the first bytes of each slot, with a range** | The answer has the length. Slots that fit arrive whole and are kept, so a steady log is still read once, in the same 14 requests |

The rest is read again after the claim, through one buffer for the node (`SlotBuffer`). Shards of one writer replay at the same time and share its slots.
A shard waits for room only while it holds none, so they cannot wait for each other. The model now reads the log after the owner
record is written, and shows that it can be gone only once a later term has published.

The release wrote 1.32 GB of log for two shards in this way, and both its nodes were killed. This version, with 1 GB heaps, replayed it in 21 s, and had all
33,100 acknowledged documents.

New slots close at a sixteenth of the limit. Encoding one of 64 MB took four times that for a moment.

## Compression

Bytes for a listing of 2 KB, and CPU, by how many share a slot:

| Listings in a slot | zstd 1 | zstd 3 | zstd 6 | zstd 9 |
|---|---|---|---|---|
| 1 | 1,038 | 1,028, 32 µs | 1,002 | 1,001 |
| 10 | 842, 9 µs | 829, 13 µs | 806, 34 µs | 796, 54 µs |
| 1,000 | 832, 5 µs | **790, 10 µs** | 750, 26 µs | 739, 46 µs |

We had planned to compress each record, so that a replay would unpack only its own shard's. But a steady record holds one or two
listings, and the first row is what that gives. So the slot is compressed as a whole, at level 3, outside any shard's turn. Its header has the
unpacked length, which is what the limit and the replay's buffer count: a log of zeros is as slow to index as any other.
