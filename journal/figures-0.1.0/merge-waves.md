# Merge waves and large transfers

How merged segments travel is in [protocol.md](../../docs/internals/protocol.md#merges). This page has the figures.

Every run used the standard store and part of a shared, busy 32-vCPU AMD EPYC machine for all its processes, over loopback. All gave
0 wrong answers. Unless stated, that is ten vCPUs and a build close to commit `03a6ed7`.

## Every shard merges at once

Twelve nodes hold 16 shards of about 40 to 90 MB (20,000 items on average) with three replicas, under a cap of 120 requests/s, with
1,000 updates/s and 3,200 searches/s. Each transfer of a segment runs at 1.25 MB/s, so a merged shard takes at least 30 s each way.
This is commit `db4e179`, on 16 vCPUs and in tmpfs.

```sh
bin/sluice up --dir /tmp/c --nodes 12 --zones 3 --store-rps 120 --processors 2 --node-arg=--cleanup-grace=20s
bin/sluice bench --cluster /tmp/c --items 320000 --ramp 60s --warm-up 75s --duration 25s   # loads, and warms the JVMs
export SEGMENT_BYTES_PER_SECOND=1250000
bench/merge-wave /tmp/c wave --markers 30 --warm-up 10 --duration 220
FAULTS_AT=55 bench/merge-wave /tmp/c faults --markers 30 --warm-up 10 --duration 230
bin/sluice bench phases --at "$(seq -s, 0 2 300)" wave/timeline.jsonl | bench/plot.py > wave.svg
```

| | Target | The wave | With a kill and a pause | Without fetching ahead or priorities ¹ |
|---|---|---|---|---|
| Freshness p99, worst minute | ≤ 1.5 s | 1.17 s | 1.16 s | 120 s |
| Freshness, worst sample | | 1.28 s | 1.33 s | 125 s |
| Furthest that a healthy replica was behind its primary | < 3 s | 0.12 s | 0.17 s | 9.5 s, then it refused |
| Searches refused | none | 0 of 703,676 | 0 of 735,851 | 2 of 119,948 |
| Searches that timed out or lost their connection | | 0 | 542 | 0 |
| Routed search p99 | ≤ 50 ms | 3 ms | 5 ms | 289 ms, on colder nodes |
| Whole-catalog search p99 | ≤ 300 ms | 28 ms | 37 ms | 406 ms |
| Updates refused or failed | | 0 | 168 failed | 56% |
| Acknowledgment p99 | ≤ 300 ms | 241 ms | 263 ms | 611 ms |
| Longest write gap | ≤ 2 s after a kill | 0.3 s | 1.1 s | 99 s |
| Blob requests a second, none throttled | ≤ 120 | 57 | 57 | 39 |
| Length of the wave | | 128 s | 209 s | 139 s, of which 135 were measured |

1. Commit `09d09f0`, on ten vCPUs with 800 searches/s.

![Lag and requests through a merge wave](images/merge-wave.svg)

The same plot [with the faults](images/merge-wave-faults.svg) and [without fetching ahead](images/merge-wave-stall.svg).

- **The faults** come 55 s into the wave: `kill -9` of a writer's node, and a pause of 20 s for a node with replicas of another
  writer's shards. Requests that were sent to the paused node waited for it. It does not count as healthy until it has caught up. It
  serves again once it is within 10 s, and was seen serving 7.2 s behind.
- **With too few cores** the searches miss their targets. Commit `cb7cb6f`, on 12 vCPUs of a fully loaded machine, had p99s of 1.26 s for
  freshness, 290 ms for acknowledgments, and **141** and 239 ms for searches. With the faults they were 1.31 s, **340 ms**, **429** and
  **517 ms**, and **255 searches** got a 429.
- **The cap is never reached** at this shard size, so the last column shows the worth of fetching ahead and not of priorities. A throttled
  wave has only been [simulated](simulated-scale.md#a-wave-of-400-merges-of-6-gb).

## A 6 GB segment

Four nodes with 2 GB heaps hold one shard of 6.09 GB: 20,000 listings and 100,000 items of 60 KB. The cap is 120, and the
traffic is one shard's share: 62 updates/s and 200 searches/s. The store is on disk, and the nodes' folders are in tmpfs. To save
room, the segments from before the merge were hard links that the four nodes shared.

```sh
bin/sluice up --dir /tmp/c --nodes 4 --heap 2g --processors 4 --store-rps 120 --node-arg=--cleanup-grace=20s
bin/sluice bench --cluster /tmp/c --shards 1 --items 20000 --load-only
bench/ballast.py http://127.0.0.1:9200/sluice-bench --items 100000 load --bytes 60000
bin/sluice bench --cluster /tmp/c --reuse --updates 62 --searches 200 --warm-up 40 --duration 150 &
bench/large-segment /tmp/c merge 6086000000        # and later: restart, new-copy, add-copy
```

| Step | Result |
|---|---|
| Merge and upload, with eight streams; the present limit is three | 38 s |
| Download at full speed, likewise | 90% in 10 s |
| Replica whose connections were cut at 91% | Resumed, and fetched 3 MB more than the undisturbed one |
| Replica that was slowed, killed at 90% and started again | Resumed, and fetched 60 MB more |
| Meanwhile | Freshness p99 1.15 s (target 1.5), acknowledgment p99 253 ms (target 300), all 30,045 searches answered |

## New copies and restarts

A restart uses the merged shard above. The new copies are of commit `8049938`, on 12 vCPUs, with a shard of 3.33 GB that is almost
all one file. One request would bring it at 90 MB/s. Two small shards on the same four nodes took 124 updates/s and 200 searches/s.

| | Target | Result |
|---|---|---|
| Restart with its disk after 10 s away, from the start of the process to serving | ≤ 10 s | 3.6 and 3.7 s |
| Fetched for that | only what changed | 1.8 and 3.9 MB |
| New copy on a running node's disk, from the request to serving, five in a row | 80% of the disk | **1.58**, 1.76, 1.78, 1.85 and 1.76 GB/s |
| The disk, by `dd conv=fsync` of as many bytes, three times | | 0.5, 2.2 and 1.2 GB/s |
| The small shards meanwhile, worst freshness | < 3 s | 1.98 s |
| Their acknowledgment p99; the store shared that disk | ≤ 300 ms | **533 ms** |

Against the disk's best, the first load reached 72% and the others 80 to 84%. A copy is served before it is synced. A node loads with 24
requests at once, so it cannot pass 2.16 GB/s on any disk. Other settings [were tried](../striped-downloads.md).

## A primary's bytes

One shard takes 62 documents of 2 KB and one refresh each second, for 60 s, starting empty.

```sh
bin/sluice up --dir /tmp/c --nodes 9 --heap 256m
bench/primary-bytes.py /tmp/c
```

| Bytes sent by the primary's node | 1 replica | 8 replicas | Difference |
|---|---|---|---|
| To the store | 48,040,658 | 48,043,264 | |
| To other nodes | 65,646 | 473,647 | |
| Both | 48,106,304 | 48,516,911 | 0.9% (target 2%) |

Each replica adds about 1 KB a second of hints and other calls, so the share is larger on a nearly idle writer. In another
run, on starved cores, the half with one replica took 95 s and sent 4% more than the half with eight.

## A shard of 40 million items

Four nodes as above, in tmpfs, hold one shard with three replicas. It has 20,000 listings, and the rest is items with an id
and one number: 12 bytes of JSON and 54 on disk. 1% of those were updated beforehand. It takes the standard 62 updates/s on the
listings **and** another 62 spread evenly over the small items, so that every segment gets deletes.

```sh
bin/sluice bench --cluster /tmp/c --shards 1 --items 20000 --load-only
ballast="bench/ballast.py http://127.0.0.1:9200/sluice-bench --items 40000000"
$ballast load && $ballast update 400000 --bulk 500
$ballast update 9300 --rate 62 &
bin/sluice bench --cluster /tmp/c --reuse --updates 62 --searches 200 --warm-up 55 --duration 90
```

| | Target | 4 million | 40 million |
|---|---|---|---|
| Shard | | 0.27 GB | 2.2 GB |
| Freshness p99 | ≤ 1.25 s | 1.11 s | 1.09 s |
| Acknowledgment p99, listings | ≤ 300 ms | 220 ms | 235 ms |
| The same for small items, with the warm-up and then in the next run | ≤ 300 ms | 254 and 214 ms | **864** and 237 ms |
| Stored for each refresh: log, packs, segments | | 119, 462 and 141 KB | 106, 360 and 179 KB |
| CPU of the primary's process for each refresh | | 261 ms | 207 ms |
| CPU of a replica's process for each refresh | | 88 to 139 ms | 75 to 83 ms |
| CPU of an idle node's process each second | | 54 to 76 ms | 46 to 57 ms |

Bytes and CPU are means over 60 s of a further run with `--searches 0 --markers 0`, from `/_admin/stats` and `/_nodes/stats`. The
two clusters ran side by side, and the smaller had colder JVMs. One merge more or less outweighs what the count of items
adds; [shard-costs.md](shard-costs.md) isolates that. Another run at 40 million, on cores shared with a merge wave, had p99s of
1.13 s and **302 ms**, and **666 to 708 ms** for the small items.

## Not measured

- A wave of 6 GB segments on many shards, or one that the store throttles, outside [the simulation](simulated-scale.md).
- A real network, where a download can crowd out urgent requests. Priorities share out requests and streams, not bytes.
- 40 million full-sized listings, or a restart with a cold page cache.
