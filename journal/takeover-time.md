# Where a takeover's time goes

## The problem

Writes resume within a second of a kill on idle cores, but took 6 to 11 s on busy two-core machines, and a rolling restart on
busy cores kept a bulk waiting for 2.2 s. We logged each step in `bench/failover.py`, with endless loops on the nodes' cores.
The host was overloaded by other work, more so from run to run, so all these figures are noisy.

| Seconds until the last of five shards is past this step (one run each, two loops a core) | Hand-over in a rolling restart | Kill, 312 updates/s | Kill, 2,500 updates/s |
|---|---|---|---|
| The order arrives | 0.01 | 0.19 | 0.34 |
| The old term is released or sealed | 0.17 | 0.55 | 0.73 |
| The owner record is written | 0.29 | 0.64 | 0.81 |
| The primary is open, and the log replayed | 0.54 | 0.86 | 1.54 |
| Its first checkpoint is flushed | 0.54 | 1.13 | 2.31 |
| It is published | 0.78 | 1.24 | 2.43 |
| The longest gap between acknowledgments | 0.93 | 1.28 | 4.11 |

A hand-over is six writes to the store in a row, and a bulk waits for the slowest shard at each. We never saw one over 1.04 s
here, so the 2.2 s is unexplained. After a kill under load, the replay and its flush are CPU, and the rest is the backlog.

## A killed process that stays connected

Our first kills had their verdict after 1.6, 2.4 and 3.0 s. `/proc` showed one thread left for eight seconds, a download thread at nice 10.
The kernel frees the memory on the last thread to end, which tends to be the one with the lowest priority, and closes the
sockets afterwards. Until then the node looks paused. With each process in a session of its own, where its priorities count
only against its own threads, the verdict took 0.2 to 1.1 s. The kills in both tables here ran that way. We expect it to grow with the heap, and have not measured that.

Only a second process could report the death sooner, or hold the memory while the sockets close. We did not build one.

## What we tried

| Change | Result | Kept |
|---|---|---|
| Take the release from the hint, and spare a read of the head | A shard's mean hand-over fell from 0.46 to 0.43 s (225 each), and the longest gap did not: 0.79 to 0.94 s before, 0.91 to 1.04 s after | No |
| Replay only the last write of each id | From claim to flush took 0.9 to 3.0 s before and 0.8 to 3.4 s after (six runs each) | No |
| Serve the backlog oldest first | Below | Yes |

Waiting writes were woken in a hash table's order, which differed for each shard, and new ones came between them. A bulk needs all its
shards, so few were answered until the whole backlog was done. Builds were alternated, and each cell has three runs in order:

| Event | Longest gap before, s | After | Acknowledgment p99 in the worst 2 s before, s | After |
|---|---|---|---|---|
| Kill, 1,500 updates/s | 2.5, 4.4, 2.7 | 2.4, 3.8, 2.1 | 2.9, 7.7, 3.9 | 3.1, 5.1, 2.7 |
| Kill, 2,000 updates/s, overloaded before it | 5.1, 3.7, 5.1 | 3.0, 2.8, 3.5 | 11.5, 14.9, 15.8 | 5.9, 8.1, 13.1 |
| Pause, 2,000 updates/s | 5.0, 7.3, 5.4 | 5.1, 4.7, 4.3 | 16.2, 18.7, 12.6 | 14.6, 9.2, 14.8 |
| Kill, 2,000 updates/s, with all three changes | 4.6, 4.0, 2.4 | 2.3, 2.3, 3.2 | 6.4, 4.7, 2.8 | 2.4, 2.8, 3.6 |
| Pause, 2,000 updates/s, with all three changes | 6.2, 8.2, 7.0 | 7.5, 5.2, 6.1 | 18.1, 18.1, 13.8 | 9.4, 8.5, 7.2 |

The p99 was lower in 12 of the 15 pairs, and so was the gap. The takeover itself was also quicker in most of the later build's runs,
which the order of a queue cannot explain, so some of the gain is chance. The last run of the second row shared its cores with a build.

What is left is mostly the replay and the first flush. [Writes are now applied meanwhile](fewer-takeover-steps.md), and answered once that checkpoint is published.

## A successor whose files are not in memory

On twelve machines with a million listings a shard and memory for half of them, writes resumed 6 to 9 s after a failure. Replays took milliseconds. But a successor's shards opened one after another, up to 2 s each, and were then slow to take writes.
We looked for a lock, and there was none. A writer maps each segment anew and reads the header and footer of each of its parts. It kept the kernel's read-ahead for the sake of merges, so on those disks each of those reads, and each look-up of an id, brought 8 MB.

A writer's mappings now read single pages, as a copy's do, and a merge turns read-ahead on for its sources. We paged a successor's 587 MB out and killed the primary. Until writes resumed it read 198 MB before the change, and 0, 1 and 16 MB after it.
That disk was quick, so the times did not differ: 1.4 s against 0.9 to 1.4. A forced merge then read 389 MB in 12 s before and 586 MB after.

A takeover's requests are now hedged too. We could not see a gain from that in the simulator, where a lost zone's gap was 3.5 to 4.1 s before and 3.7 to 4.0 s after. It is there for a connection that has gone dead while it was idle.
