# Stalls around a large segment

A merge of 3.5 GB had stalled acknowledgments for up to 1.3 s and routed searches for 590 ms, once at its download and once at its swap. The cause was unknown.

## The steps by themselves

A small C program took a file of 4 GiB through each step, while three threads did a refresh's file work, a small `fdatasync` like the store's, and a 4 KB read past the
cache. The figures are their worst waits in two runs, in ms, on a shared ext4 disk.

| Step | `mmap` | Sync | Read |
|---|---|---|---|
| Nothing | 1, 1 | 6, 7 | 3, 4 |
| Write at 400 MB/s, then one sync, as the audit did | 1, 1 | **213, 217** | **98, 103** |
| Write with a sync every 32 MiB | 1, 3 | 27, 16 | 25, 17 |
| Unmap it, with every page touched, as after preloading | **32, 20** | 4, 1 | 3, 0 |
| Delete it | 0, 0 | 20, 34 | 6, 7 |
| Truncate it in steps | 1, 2 | 10, 9 | 6, 9 |

We had expected freeing the file to be the stall at the swap. It is small, and already off every lock, so it is left alone. What showed is the one sync,
which each copy makes just before the swap, and on a local cluster all on the store's disk.

## Changes

- A file past 128 MiB is synced every 32 MiB as it is downloaded or merged.
- A segment is warmed by reading, and without its sources and positions. Touching the mapping took 120 ms for 4 GiB that were in memory, so leaving that to the
  first searches costs little, and there is less to unmap. A copy that starts now warms its large segments too.
- The scrub after a restart reads past the page cache, which also makes it a check of the disk.

## End to end

`bench/large-merge`: three nodes and the standard store on one disk, 62,500 listings and stored ballast, 62 updates/s and 200 searches/s. The primary is killed a
quarter of the way through the upload. The machine's 32 cores had a load average of 50 to 110.

| | Commit | Freshness p99, ms | Acknowledgment p99 | Routed p99 | Longest write gap | Searches unanswered |
|---|---|---|---|---|---|---|
| 5.1 GB, before | `09418eb9` | 1,117 | 258 | 16.4 | 1,478 | 0 |
| 5.1 GB, after | `b32bef94` | 1,092 | 270 | 16.5 | 1,245 | 0 |
| 0.9 GB, before, two runs | `09418eb9` | 1,121, 1,169 | 435, 1,043 | 11, 52 | 1,011, 1,147 | 0 |
| 0.9 GB, after | `8f8f108a` | 1,108, 1,078 | 280, 239 | 7, 33 | 890, 706 | 0 |

The old stalls did not come back even before the change, and the differences are within this machine's noise. In the short runs the acknowledgment p99 is the kill's.
The only trace is at the old code's swap, where the slowest acknowledgment was 324 ms and the slowest marker 1,229 ms. So the gain rests on the steps above. Ballast is not
searched and memory was ample, so these runs say nothing of the warming.

`bench/large-segment new-copy` on 400,000 listings (0.75 GB, two replicas, the same traffic) served 9.8 s after the process started. Routed searches over all nodes had a p99 of
12 ms, and the slowest in the copy's first minute took 63 ms. The slow first minute was seen at 4M listings, which we have not repeated.
