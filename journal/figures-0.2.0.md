# Figures of releases 0.2.0 and 0.3.0

These are of release 0.2.0 (a0bfa70d) and the targets of its time, but for [what the fixes of 0.3.0 cost](#what-the-fixes-cost). The baseline is commit 38a5fd9. [The manual](../docs/performance.md) has the current figures.

Every run used the simulated store with S3's latencies and generated traffic, and checked its answers. "One machine" is a virtual one with 32 AMD EPYC cores: *quiet* if it ran nothing else, and *busy* if other work kept it overloaded.
Several numbers in a cell are runs in order, and one number is one run. Misses are in bold.

## Whole-catalog searches on large shards

A search with no routing key reaches every shard, so these decide what a cluster costs. A replica of the full cluster gets 133 of them a second for each shard.
All 80,000 searches over all 400 shards would be 32 million shard searches a second, which 300 nodes cannot do.

### 31M listings, in one process

`bench/thin DIR --warm-up 300 --seconds 60`, and with `--never-repeat --warm-up 40`, on a busy machine. The shard has no sources or positions, and takes 62 updates
a second. The time is the search's own CPU, without network or fetching.

| CPU ms for one shard | Text | Sort | Facets with words | Facets without | The mix | Target |
|---|---|---|---|---|---|---|
| The standard repeats | 2.1 | 0.47 | 15 | 2.2 | 2.9 | 5 |
| Nothing repeats | 5.0 | 1.0 | 35 | 19 | 8.2 | 11 |
| The same on 0.1.0's search code | 22 | 37 | 408 | 92 | 70 | |

Repeats gain only as results are kept, which takes minutes. Without 512-bit vectors, facets with words take half as long again.

### 15M and 4M listings, on real processes

`bench/large-shard tall --items 15000000`, `thick` and `long-tail`, with the trials `catalog=133:120 never-repeat=133:5` and 20 or 25 `--seconds`. Each system loaded its own shard and was sent
133 searches and 62 updates a second, in turns. Sluice's replica had four cores, and the others' six or ten. The CPU is all that the replica's process used, for each search answered.

| CPU ms a search | Sluice | 0.1.0 | Share of 0.1.0, by medians | Target |
|---|---|---|---|---|
| 15M tall listings, busy machine | 2.8, 3.6, 2.9 | 25, 32, 21 | **0.12** | 0.1 |
| Nothing repeats | 5.6, 7.4, 5.7 | 43, 44, 34 | 0.13 | 0.2 |
| 4M standard listings, quiet machine | 2.1, 2.5, 2.3 | 8.7, 9.0, 9.5 | **0.25** | 0.2 |
| Nothing repeats | 4.0, 3.9, 3.9 | 12.4, 14.3, 16.8 | 0.28 | 0.33 |
| 4M long-tailed listings, quiet machine | 1.9, 2.0, 2.0 | 14.3, 15.2, 16.7 | 0.13 | 0.2 |
| Nothing repeats | 3.2, 2.9, 3.0 | 21, 21, 26 | 0.14 | 0.33 |

On 4M standard listings 0.1.0 was still merging in some turns, so its replica's CPU includes large downloads. Its third turns there shared their host with other work.

| 4M standard listings | Target | Sluice | 0.1.0 | Tuned OpenSearch 3.5.0 with remote store |
|---|---|---|---|---|
| CPU ms a search | a tenth of OpenSearch's | **0.17** of it | | 12.6, 12.9, 15.4 |
| The same when nothing repeats | | 0.25 of it | | 15.7, 14.5, 20.5 |
| p99, ms | 150 | 14, 16, 15 | 81, 97, 99 | 352, 340, 433 |
| The shard's size | 30% below 0.1.0's | 6.4 GB, 40% below | 10.7 GB | |

| With routed searches too | Target | Routed p99, ms | Whole-catalog p99, ms | Trial |
|---|---|---|---|---|
| 15M, at twice the rates of a 31M shard, busy machine | 25 and 150 | **65**, 16, 5.8 | 98, 35, 23 | `full=275:5` |
| 4M, quiet machine | the same | 6.2, 6.8, 6.8 | 19, 21, 21 | `full=133:20` |
| A new copy's first 40 s, on a running node | the same | 7.5, 7.3, 7.6 | 24, 26, 25 | `new-copy=133:10` |
| With memory for an eighth of its files | the same | 17, 15, 16 | 33, 32, 30 | `memory=800 full=133:30` |

The last row depends on the disk. On a busy machine, with a shard of 25 large segments and not 10, its routed p99 was 18 to **38** ms.

### Real product text

`bench/storefront.py`, on 2M listings [grown from real ones](../docs/testing/benchmarking.md#real-words-and-other-searches), with no updates, on a busy machine. None of 5,800 answers differed from 0.1.0's.

| Kind of search | Share of 0.1.0's CPU |
|---|---|
| `function_score`, optional boosts, `collapse`, plain and filtered text | 0.2 to 0.5 |
| Fuzzy, `cross_fields`, sorts by a keyword or by two keys | 0.55 to 0.7 |
| As you type, synonyms | 0.8 |
| A phrase alone | 1.0 |

## The standard traffic on small shards

Twelve nodes on one quiet machine hold 16 shards of 62,500 listings with three replicas, in tmpfs. They take 1,000 updates/s and 3,200 searches/s, of which only 16 cover the
whole catalog. Sluice and 0.1.0 took turns. No request was refused or failed.

```sh
bin/sluice up --dir /dev/shm/c --nodes 12 --zones 3 --store-rps 120 --heap 2g
bin/sluice bench --cluster /dev/shm/c --scale 1/25 --age 100000 --markers 30 --warm-up 40s --duration 25s
```

| | Target | Sluice | 0.1.0 |
|---|---|---|---|
| Freshness p99, ms | 1,200 | 1,042, 1,040, 1,058 | 1,099, 1,157, 1,127 |
| Acknowledgment p99, ms | 300 | 208, 212, 208 | 246, 249, 247 |
| Routed p99, ms | 25 | 5.6, 5.6, 5.4 | 8.1, 7.5, 7.3 |
| Whole-catalog p99, ms | 150 | 19, 20, 19 | 45, 44, 49 |
| Routed p50, ms | no slower than 0.1.0 | 1.41, 1.49, 1.43 | 1.95, 1.85, 1.97 |
| The same for text; sorts; facets; look-ups, by medians | the same | 1.39; 1.38; 1.64; 1.23 | 1.94; 1.81; 2.22; 1.60 |
| Whole-catalog p50, ms | the same | 5.2, 5.3, 5.1 | 8.5, 8.5, 9.2 |
| The nodes' cores | the same | 4.4, 4.6, 4.4 | 7.5, 6.9, 7.2 |
| Loading the million listings, s | the same | **31**, 30, **31** | 39, 29, 30 |
| Blob requests a second | 60 | 53, 54, 52 | 62, 58, 59 |
| Uploaded, MB a second | | 2.3, 2.6, 2.5 | 92, 55, 68 |

0.1.0 was still merging after its load, which adds to its cores and uploads. With `--items 200000`, in turns with the baseline:

| | Sluice | Baseline |
|---|---|---|
| Freshness p99, ms | 1,048, 1,061, 1,042 | 1,172, 1,151, 1,138 |
| Acknowledgment p99, ms | 202, 205, 209 | 255, 263, 265 |
| Routed p99, ms | 5.3, 5.1, 5.8 | 8.2, 9.0, 8.5 |
| Whole-catalog p99, ms | 16, 15, 15 | 32, 30, 31 |
| The nodes' cores | 4.4, 4.2, 4.6 | 8.0, 7.9, 7.3 |
| Blob requests a second | 55, 55, 56 | 57, 58, 56 |
| Uploaded, MB a second | 2.4, 2.5, 2.4 | 17, 19, 15 |

## Updates

[Amendments](../docs/use/prices.md) are three quarters of the standard updates.

### What a standard update costs

`bench/update-cost` replays 8,000 refreshes of 62 updates back to back, on a primary and three replicas in one process, on a busy machine. On 4M listings the two ran side by side.

| | Target | Sluice | 0.1.0 |
|---|---|---|---|
| Bytes uploaded: 4M standard listings | 3,000 | 2,873, 2,872, 2,873 | 19,539, 19,791, 19,723 |
| CPU there, µs | a third of 0.1.0's | **212, 243, 222, or 35%** | 680, 629, 594 |
| Bytes uploaded: 15M tall listings | 3,000 | 1,296 | 20,210 |
| CPU there, µs | a third of 0.1.0's | **271, or 43%** | 636 |
| Bytes uploaded on 62,500 listings, whose sources are not packed | 3,000 | **4,980** | 20,398 |

In the tall replay Sluice made no merge over 100 MB, while half of 0.1.0's bytes were merges over 1 GB. Replacing every listing of a shard would add about 1.4 KB to each update, by estimate.

Whole processes also pay for the store's client, polls and the controller. These are `bench/large-shard thick`'s trials `updates=62:5 updates=1000:5`, in turns on a quiet machine: the primary's CPU and three times the replica's.

| CPU ms an update | Sluice | 0.1.0 | OpenSearch | OpenSearch over Sluice | Target |
|---|---|---|---|---|---|
| 62 a second | 5.5, 4.9, 4.6 | 5.6, 12.0, 14.6 | 22, 22, 21 | **4.5** | 10 |
| 1,000 a second | 0.59, 0.62, 0.61 | 0.86, 0.97, 0.96 | 2.4, 2.8, 2.5 | **4.0** | 10 |

### Repricing and loading

On a quiet machine, unless stated.

| | Target | Sluice | 0.1.0 | Command |
|---|---|---|---|---|
| Price and stock changes a second, on one 8-core writer | 100,000 | 99,950 of 100,000 offered, on 1.8, 1.4 cores | 5,300, busy | `bench/repricing DIR 9200 12-19 20-31 8 300000 100000 20` |
| Their freshness and acknowledgment p99 | 3 s, 300 ms | 1.17, 1.11 s; 221, 219 ms | | The same |
| Another index's freshness p99 meanwhile | 1.3 s | 0.99, 1.01 s | | The same |
| The same beside a two-core writer that is offered 200,000 and takes 80,000 | 1.3 s | 1.06 s | | `NODE_HEAP=4g bench/repricing DIR 9200 0-1 2-11 5 100000 200000 20` |
| Searches of 31M listings after 4M amendments, against a freshly indexed shard; busy | +15% | −4% for the mix, +14% for a sort | | `bench/thin DIR --amended 4000000`, and `--reindex` alone |
| Loading one shard on 12 cores, listings a second | 12,000 | 13,084 for 4M; 14,867 for 1.5M | 4,860 for 4M, by `bench/large-shard` | `bench/load DIR` |
| Uploaded by those loads, over the index's size | 2.5 | **2.54**; 2.50 | | The same |

### Rebuilding

One shard of tall listings, with its writer on 12 cores of a quiet machine, and one replica. Meanwhile it got one shard's share of the standard traffic, 62 updates and 200 searches a second, of which none failed or was wrong.
The commands were `bench/rebuild DIR 9200 0-11 10000000 tall 0`, which is one run, and the same with `1000000 tall 3`, which alternates. The commit was 701ddeec.

| | Target | Rebuild of 10M | Rebuild of 1M | `sluice load` of 1M |
|---|---|---|---|---|
| Listings a second | That of `sluice load` | 41,700 | 33,500, 37,300, 35,800 | 24,300, 24,100, 24,400 |
| Freshness p99 of the worst minute, ms | 1,300 | 1,034 | 1,004, 992, 1,000 | 995, 990, 1,001 |
| Acknowledgment p99, ms | 300 | 280 | **334**, 284, **313** | 265, 286, 271 |
| Routed p99, ms | 25 | 17 | 8.7, 5.7, 5.1 | 13, 12, 12 |
| Blob requests a second | | 28 | 26, 27, 27 | 23, 23, 23 |

The traffic outlasted the work: 336 s against 240 for 10M, and 48 s against 27 to 42 for 1M.

## Faults, transfers and the store

On a busy machine.

| | Target | Result | Command |
|---|---|---|---|
| Writes resume after a kill, amid a stalled load with the longest log allowed and 1 GB heaps | 10 s | 2.4 to 8.5 s in 17 kills, with nothing lost | `bench/stalled-load DIR` |
| A merge of 5.1 GB, mostly unsearched, whose primary is killed: freshness p99; searches refused; routed p99 | 1.3 s; none; 50 ms | 1.04 s; none; 2.4 ms | `bench/large-merge DIR` |
| A kill under a cap below the steady need: requests offered, over the cap; the gap in writes | no multiplied load | 1.5, 1.7; 3.8, 4.0 s | `up --nodes 3`, and the store's cap set to 8 |
| A restart with its disk, until it serves | 10 s | 8.3, 8.1, 8.2 s; **18 to 21 s** with a 250 ms refresh near the cap | Four nodes, with five shards of 5,000 listings |
| Freshness p99 with a 250 ms refresh, within the cap | 0.45 s | 0.35 s | The same |
| Idle requests a second for each node | 0.5 | 0.47; up to **0.62** for three minutes after traffic | `up --nodes 12` |
| A new copy of 1.5 GB in tmpfs, against what the store's streams can carry | 80% | **55 to 64%** | `bench/large-segment DIR add-copy` |
| A primary's bytes with 8 replicas, over those with 1 | 2% | 1.0% | `bench/primary-bytes.py DIR --seconds 40` |
| A snapshot of a 6.9 GB shard; its restore, until green; a copy to MinIO | seconds | 1.1, 0.7, 0.4 s; 7.4 s; 20 s | `PUT /_snapshot/bucket/NAME` |

## Many machines

[The complete run](../docs/testing/scale.md), once at each size, with TLS and all 400 whole-catalog searches a second. The machines were virtual, on a tunnelled network and on hosts that took CPU from them.
Each p99 and share is that of its step's worst minute. No hit was wrong, and neither recorded history broke a promise.

| | Target | 300 nodes of 2 cores, with shards of 62,500 | 12 nodes of 8 cores, with shards of 1M and memory for half ¹ |
|---|---|---|---|
| Steady searches answered | 99.99% of each kind | All 48 million | All |
| Blob requests a second for each node | 5 | 4.55 | 4.9 |
| Steady freshness p99 | 1.2 s | **1.28 s**, and **5.5 s** at worst | 1.15 s |
| Steady acknowledgment p99 | 300 ms | **403 ms** | **301 ms** |
| Steady routed and whole-catalog p99 | 25 and 150 ms | **53 and 289 ms** | **108** and 123 ms |
| The merge wave: freshness, routed and whole-catalog p99 | 1.3 s, 50 and 300 ms | **1.31 s, 107 and 319 ms**, with **253** refused | 1.20 s, **109** and 124 ms |
| One node fails: routed and whole-catalog p99 | 50 and 300 ms | 36 and 182 ms | **169** and 262 ms |
| Whole-catalog searches answered then | 99.9% | 99.91% | **99.68%** |
| The same with a zone lost | 99.9% | **92.0%** | **96.5%** |
| Writes resume after a kill; a loss of power | 2 s | **2.8; 3.0 s** | **2.07; 6.2 s** |
| After a pause; a partition; a machine's loss; a zone's | 5 s | **5.1; 6.4**; 4.6; **9.4 s** | 4.2; **6.6**; 4.7; **9.4 s** |
| A planned move and a restart: writes wait | 1 s | **1.02 s** | **1.04 s** |

1. On an earlier build, with slower searches and takeovers. One of its two generators was starved by its host: the other alone saw steady p99s of 270, 11 and 35 ms.

When a lost zone returns, some requests wait up to **10 s**. The journal has every step and what is known of each miss, for [300 machines](three-hundred-machines.md) and for [twelve](large-shards-on-machines.md).

| | Target | Result | Command |
|---|---|---|---|
| On 12 nodes, with searches aimed at one group: the busiest node's CPU over the mean, after five minutes | 1.6 | 1.36, with earlier thresholds for a move | `bench --aimed-searches` |
| Moves in four minutes of even load | none | None | `bench/balancing DIR 2700` |
| Simulated: 1,000 nodes and 4,000 shards, under their full traffic | all answered | All, with four cores a node | `LoadReport 1000 4000 400 --speed 1.2 --cores 4 --seconds 2` |
| Planning after one failure there, and at 300 nodes | about equal | **0.32 and 0.09 ms** | `LargeClusterTest` |
| Simulated: a wave of 400 merges of 6 GB, at 10 Gbit/s | 15 minutes | 247 s | `GrowthReport WAVE` |

## What the fixes cost

Release 0.2.0 and builds of 0.3.0 took turns on a quiet machine. The table names each build, and [each bug's file](README.md#bugs) has its own costs.

| | 0.2.0 | 0.3.0 | Build and command |
|---|---|---|---|
| Standard traffic: the nodes' cores | 5.53, 4.70, 4.72 | 5.51, 5.07, 5.28 | db96ff84; [as above](#the-standard-traffic-on-small-shards), with `--items 200000` and no `--age`. The host was busy during the first run of each |
| Freshness p99, ms | 1,062, 1,047, 1,043 | 1,065, 1,072, 1,048 | The same |
| Acknowledgment p99, ms | 207, 210, 214 | 204, 202, 214 | The same |
| Routed p50, ms | 1.75, 1.33, 1.34 | 1.57, 1.40, 1.51 | The same |
| Routed p99, ms | 11.5, 5.8, 5.7 | 7.4, 5.8, 6.1 | The same |
| Whole-catalog p99, ms | 29, 16, 16 | 17, 15, 16 | The same |
| Loading: CPU µs a listing | 524, 456, 479 | 525, 518, 504 | 8d3a8f18; `bench/load DIR 9200 0-11 --items 500000` |
| Repricing: the writer's cores | 1.65, 1.60, 1.62 | 1.57, 1.77, 2.12 | 249af139; [as above](#repricing-and-loading). The host was busy during the last run |
| Its acknowledgment p99, ms | 223, 212, 212 | 232, 219, 240 | The same |

## Not measured

- A full shard of 100 GB, and Amazon S3 itself.
- A new copy's speed on a real disk.
- What `-XX:-EstimateArgEscape` costs. The figures of large shards and many machines were taken without it.
- Since 0.1.0: OpenSearch's blob requests on small shards.
