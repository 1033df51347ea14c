# Search speed

During updates, five nodes on 15 cores carried **12,465 to 19,797 searches/s within the search targets, and the baseline 5,753 to 8,054**, in alternating runs.
At 70% of that load, the routed p99 missed its target in all three turns, each a [first step](#method).
An earlier commit carried 20 to 32 times as many searches as tuned OpenSearch 3.5.0, where the target is four times.
Misses are in bold in the tables.

## Method

The machine was an otherwise idle virtual one with 32 AMD EPYC vCPUs. Each system's nodes had 4 GB heaps and the same 15 cores. The store, with standard
latency and no cap, and the generator had the other 17. The index had 16 shards of 62,500 items (about 170 MB) with three replicas, and took 1,000 updates/s
throughout. Routed searches went straight to a replica. Every answer was checked, and none was wrong.

Each turn began with new processes and a new load, and three figures in a cell are three turns. Two things make the figures rough:

- **A step lasts 10 or 12 s** unless stated. It has 50 to 100 markers, so its freshness p99 is close to its maximum.
- **A trial's first step comes only 4 s after a new generator starts.** Those steps had longer tails than later ones at higher rates, for both systems,
  probably from the backlog that a cold generator sends at once. They are counted as they came. A miss there lowers the highest load that the trial can find.

## Against OpenSearch

Sluice is commit `9e99996`. OpenSearch had five minutes of warm-up, and no markers to answer while its limit was sought. Its limit is a routed p99
of 50 ms. Sluice's are 25 ms routed and 150 ms whole-catalog, with a freshness p99 of 1.25 s and an acknowledgment p99 of 300 ms.

```sh
for turn in 1 2 3; do
  bench/compare opensearch --dir /tmp/cmp --step 12 --max-steps 5 warm=500:30 warm=1500:240 updates fresh=30 skewed=900 \
    never-repeat=80% text=100% filter-sort=100% facet=80% catalog=40   # each turn ran two of these five
  bench/compare sluice --dir /tmp/cmp --step 12 --max-steps 4 warm=3000:10 warm=15000:35 updates fresh=30 \
    refresh=250 fresh=30 refresh=1000 skewed=9000
done
```

| Skewed searches/s | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|
| Sluice's highest load | 17,640 | 16,449 | 15,884 |
| Its routed and whole-catalog p99, ms | 19.5 and 117 | 16.7 and 109 | within the targets |
| Its freshness and acknowledgment p99, ms | 1,244 and 254 | 1,206 and 207 | lost when the turn was cut short |
| The next higher step, which missed | 24,696 | 17,034 (acknowledgments, 306 ms) | 17,034 |
| OpenSearch's highest load | 729 | 514 | 782 |
| The next higher step, which missed | 761 | 551 | 899 |
| Ratio | 24 | 32 | 20 |

OpenSearch's third turn is its fairest. The first two began with a step that overloaded it, and the machine's host kept their vCPUs waiting for 1,797 and 271 s
in all, against 9 to 36 s in the other runs. With all 32 cores, it served 1,500/s with a p99 of 87, 26 and 24 ms.

| With no searches | Sluice | Sluice, 250 ms refresh | OpenSearch |
|---|---|---|---|
| Cores for the updates alone | 1.6, 2.2, 1.7 | | 7.4, 7.0, 7.7 |
| Cores with the markers' polls | 1.4, 1.4, 1.7 | 2.6, 2.5, 2.9 | 8.3, 7.6, 7.7 |
| Blob requests/s | 27, 27, 27 | 49, 49, 49 | 1,756, 1,709, 1,731 |
| Acknowledgment p99, ms | 273, 224, 241 | 204, 252, 227 | 662, 680, 635 |
| Freshness p50, ms | 721, 673, 716 | 203, 203, 215 | 799, 805, 804 |
| Freshness p99, ms | 1,210, 1,246, 1,229 | 405, 462, 456 | 1,475, 1,569, 1,650 |

All rows but the first are from 30 s with about 300 markers.

## Against the baseline

Commit `46026cf` and the tag `baseline` took three turns each, on a second machine of the same kind, both under the newer generator.
The host kept the vCPUs waiting for 7 to 28 s a turn.

```sh
for turn in 1 2 3; do
  bench/compare sluice --checkout ../baseline --dir /tmp/old$turn --step 10 --max-steps 5 \
    warm=2000:15 warm=6000:30 skewed=6000 skewed@70 kill@70
  bench/compare sluice --dir /tmp/new$turn --step 10 --max-steps 5 \
    warm=3000:8 warm=13000:27 skewed=13000 skewed@70 kill@70
done
```

| Skewed searches | `46026cf` | `baseline` |
|---|---|---|
| Highest load within the search targets, a second | 18,200, 12,465, 19,797 | 5,753, 8,054, 5,753 |
| Routed p99 there, ms | 21.5, 8.0, 21.8 | 12.4, 17.8, 15.7 |
| Whole-catalog p99, ms | 58, 50, 61 | 123, 99, 113 |
| Freshness p99, ms | 1,225, **1,280**, 1,202 | 1,151, 1,231, **1,261** |
| Acknowledgment p99, ms | 218, 224, 219 | 297, **433**, 246 |
| Nodes' cores | 12.0, 10.0, 12.0 | 7.5, 9.1, 7.5 |
| The next higher step, which missed | 19,797, 13,000 ¹, 21,535 | 6,000 ¹, 8,400, 6,000 ¹ |
| Its routed p99, ms | **67, 49, 46** | **34, 32, 36** |
| Highest step within every target | 18,200, 11,951, 19,797 | 5,753, **none**, 5,516 |

1. A first step, so the trial tried nothing higher.

The medians differ by 3.2 times, but first steps held back two of the baseline's turns and only one of the others. In the remaining turns, `46026cf` carried
2.3 and 2.5 times the baseline's load.

**Freshness missed 1.25 s in two of the nine steps that met the search targets**, by 5 and 30 ms, and acknowledgments in none. The baseline missed each in three
of twelve.

### Tails at 70% of the highest load

These are from the same turns. Each figure is a first step. In a fault, searches go to any node that is up, and that node chooses the copy. All were answered.

| | Searches/s | Routed p99, ms | Whole-catalog p99, ms |
|---|---|---|---|
| `46026cf`, steady (targets 25 and 150) | 12,740, 8,725, 13,857 | **32.3, 25.7, 42.1** | 64, 39, 48 |
| The node with most replicas killed (targets 50 and 300) | the same | 14.9, 17.5, 49.5 | 55, 81, 90 |
| `baseline`, steady | 4,027, 5,637, 4,027 | 18.2, **25.6**, 17.0 | 78, 69, 53 |
| That node killed | the same | 21.2, 25.5, 22.6 | 51, 58, 58 |

**The steady routed p99 missed 25 ms in all three turns**, though each turn had met it at a higher load. The cold generator is the likely cause, but no run has
shown that. [failover-times.md](failover-times.md) has the tails after a restart.

## Other traffic, faults and overload

Here Sluice is commit `2e60c00`, in three turns with one of the tag `baseline`, on a machine of the same kind. Each turn ran only some of the trials.
Shares are of that turn's highest skewed load: 11,951, 11,541 and 17,552 a second, and 7,840 for the baseline.

```sh
bench/compare sluice --dir /tmp/new --step 10 --max-steps 4 warm=3000:8 warm=13000:27 skewed=13000 skewed@70 \
  never-repeat=55% text=90% filter-sort=100% facet=70% catalog=200 skewed@100:30 pause@70:15 pause-direct@70:20 \
  skewed@300:15 pause-writer@70:15 merge-wave@70:30 kill@70
bench/compare sluice --checkout ../baseline --dir /tmp/old --step 10 --max-steps 5 warm=2000:15 warm=6000:30 skewed=4000 \
  skewed@70 pause@70:15 skewed@300 never-repeat@70 text@70 filter-sort@70 facet@70
```

### Each kind apart

These are the highest loads within the search targets, from one turn each. OpenSearch's are from the first machine, so they did not alternate with Sluice's.

| Searches/s | Sluice | Its p50 and p99, ms | Its cores | OpenSearch | Ratio |
|---|---|---|---|---|---|
| Queries that never repeat | 10,888 | 1.3 and 16 | 10.4 | 783, 730 | 14 |
| Text | 20,357 | 0.9 and 9.7 | 10.2 | 1,110 | 18 |
| Filter and sort | 31,669, the last step | 0.8 and 9.8 | 11.7 | 608 | 52 |
| Facets | 20,352 | 0.9 and 8.5 | 10.7 | 394, the last step; its first, 411, missed | 52 |
| Whole catalog, within 150 ms | 549, the last step | p99 82 | 9.6 | 66 | 8 |

Freshness was **1,321 ms** in the facets' step, and within its target in the others. OpenSearch's filter and facet figures are from its worst turn.
The baseline had one step of each routed kind, at 5,488/s. In the table's order, its p99s were 22, 14, 12 and 20 ms, on 8.5, 5.8, 5.4 and 6.5 cores.

### Merges and pauses at 70% of the highest load

Each figure is a first step, and the targets are 50 and 300 ms. A paused node wakes 5 s before the end.

| | Searches/s | Routed p99, ms | Whole-catalog p99, ms | Unanswered |
|---|---|---|---|---|
| Every shard merging to one segment | 8,365 | 7.4 | 65 | 0 |
| The node with most replicas paused for 8 s | 8,365, 8,078 | 9.0, 7.5 | 59, 54 | 0 |
| The writer paused for 8 s | 8,078 | 10 | 76 | 0 |
| The node with most replicas killed, straight after the overload below | 12,286 | **89** | 156 | 0 |
| That node paused for 13 s, with clients sending straight to it | 12,286 | **160** | 156 | **8,034** (3.3%) |
| Baseline, that node paused | 5,488 | 22 | 95 | 0 |

A search sent to a paused node waits there. The generator takes 2 to 3 s to stop using such a node, so a client that needs short tails must time out sooner and
try another.

### Three times the highest load

| | Turn 1 | Turn 2 | Turn 3 | Baseline | Target |
|---|---|---|---|---|---|
| Offered, a second | 35,853 | 34,623 | 52,656 | 23,520 | |
| Answered, of the highest load | 205% | 180% | **47%** | 102% | over 80% |
| Time to a 429, p50 and p99, ms | 1 and 45 | 1 and 47 | **638 and 5,116** | **24 and 2,304** | quickly |
| Routed p99 of those answered, ms | 192 | 213 | 5,161 | 2,423 | |
| Stalest marker, s | 1.8 | 2.1 | **5.0** | **6.5** | 3 |
| Acknowledgment p99, ms | 345 | 342 | 777 | 1,189 | |
| The generator's own p99 delay, ms | 8 | 12 | 502 | 4 | |

Every search that was not answered got a 429. In turn 3 the generator was overloaded too, and the nodes used only 13.2 of their cores, so it is not known how much
of that miss is theirs. Markers are read by searches, which were refused like the rest.

## Larger shards, and too little memory

One replica with a 1 GB heap, on four cores of a busy machine, took 2,000 skewed searches/s and 62 updates/s, for 20 s a step. This is commit `a8a35f1`'s way of
reading. A memory cgroup limited what it could cache. The disk was virtual, with 8 MB of read-ahead, and its host may have cached it.

```sh
bench/shard-sizes /tmp/sizes 9200 0-3 4-7 /sys/fs/cgroup/memory/YOUR_GROUP/memory.limit_in_bytes
```

| Items | Size | Memory for files | The replica's CPU a search, ms | Routed p50, ms | Routed p99, ms | Whole-catalog p99, ms | Refused |
|---|---|---|---|---|---|---|---|
| 62,500 | 168 MB | enough | 0.72, 0.70, 0.81 | 1.1, 0.9, 1.1 | 7.0, 5.3, 7.2 | 29, 19, 15 | 0 |
| 625,000 | 1.6 GB | enough | 1.07, 1.20, 1.06 | 1.4, 1.7, 1.4 | 15, 14, 10 | 96, 72, 70 | 0 |
| 625,000 | 1.6 GB | 1,000 MB | 1.16, 1.02, 1.06 | 1.6, 1.4, 1.7 | 13, 7.8, 24 | 63, 73, 78 | 0 |
| 625,000 | 1.6 GB | 400 MB | 1.42, 1.46, 1.52 | 20, 26, 79 | **268, 266, 273** | **287, 304, 359** | **5.7, 4.9, 7.5%** |

## One replica of 300 nodes

At full scale a replica's node answers 356 ordinary searches a second, and 133 calls for whole-catalog searches on five or six shards. We gave that load to
three replicas of five shards, each on two cores of a busy machine, over TLS on loopback and with 333 updates/s. Each row is one run of 30 or 60 s.

| | Replica's cores | Of them for the 133 calls | One call's p50 and p99, ms | Routed p99, ms |
|---|---|---|---|---|
| `e8f80e5`, after 45 s of load | 1.18 | 0.59 | 8.2 and 79 | 13 |
| `ef322ae`, after 45 s of load | 0.93 | 0.39 | 4.5 and 29 | 12 |
| `ef322ae`, after some minutes, with half as many searches again | | | 3.1 and 17 to 23 | 6 to 8 |

A real whole-catalog search waits for the slowest of 75 such calls, so it takes longer than these. Here it made one, which for `ef322ae` was told to count 500 matches,
as one of 75 would be. [The journal](../whole-catalog.md) has the details.

## Not measured

- Shards of full size, or any beyond 625,000 items.
- The highest load with TLS. At a moderate one its [cost](security-cost.md) is within the noise.
- The baseline in a merge wave, with whole-catalog searches alone, or on larger shards.

[The journal](../search-bottlenecks.md) has the bottlenecks in turn, and what did not help.
