# Figures of builds before release 0.4.0

These builds were timed on the way, on a quiet virtual machine with 32 AMD EPYC cores. "0.4.0" in a table is the build that its section names. Several numbers in a cell are runs in order, and misses are in bold.
[The manual](../docs/performance.md) has the current figures.

## The search box at 8951e514

[Shoppers' searches](../docs/testing/benchmarking.md#the-search-box) name no seller, and 30% repeat. One node takes them, and 62 updates a second. The CPU is the whole node's, for each search answered. *Cold* is the first minute of a new process.

Commit 8951e514 of 0.4.0 took turns with 0.3.0 (b2c1feba) on a quiet machine, with new searches in each round. *Warm* is 30 s that begin after 151 s of traffic. The three shapes and OpenSearch 3.5 ran side by side, each node on its own cores, and the store's files were in memory.
A node of 0.4.0 [replays the searches of its last run](arriving-warm.md) before it is ready, and that CPU is not counted. In the first round it had none.

`bench/search-box --heap 8g --node-cores 0-11 -- --items 31000000 --searches 400 --warm-up 91s --duration 30s --checks 200`

| 31M listings in one shard, 400 a second | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| CPU ms a search | About 2 | **3.5, 3.1, 3.0** | 18.7, 18.2, 17.7 |
| As a share of 0.3.0's | 0.1 | **0.19, 0.17, 0.17** | |
| p50, ms | | 2.7, 2.3, 2.2 | 11.5, 11.0, 10.7 |
| p99, ms | 150 | 28, 24, 24 | 101, 95, 97 |
| Cold: CPU ms a search | Twice the warm | **9.3**, 5.1, **6.2** | 23.9, 24.5, 21.3 |
| Cold: p99, s | | 5.6, 0.55, 0.29 | 4.2, 5.4, 2.3 |
| Cold: unanswered, of about 24,000 | None | **2**, 0, 0 | 0, 0, 0 |
| Loading on 13 cores: listings a second; CPU µs each | | 42,000; 217 | 41,200; 229 |

On smaller shards the heap was 4 GB, with `--checks 500`. Sluice had four cores and OpenSearch six. OpenSearch also had only 151 s to warm, where it can need four minutes, so its figures may flatter Sluice.

| 4M listings in 2 shards, 300 a second | Target | 0.4.0 | 0.3.0 | OpenSearch |
|---|---|---|---|---|
| CPU ms a search | | 2.0, 1.9, 1.8 | 4.8, 4.7, 4.7 | 9.5, 8.7, 8.5 |
| As a share of OpenSearch's | 0.125 | **0.21, 0.21, 0.21** | | |
| p50, ms | OpenSearch's | 1.9, 1.6, 1.6 | 4.1, 3.9, 3.9 | 6.5, 5.7, 5.5 |
| p99, ms | OpenSearch's | 8.2, 8.1, 7.5 | 26, 26, 28 | 57, 42, 38 |
| Cold: CPU ms a search | Twice the warm | **5.7, 3.9, 3.7** | 8.2, 8.7, 7.6 | 19.4, 18.3, 14.5 |
| Cold: p99, s | | 3.8, 0.84, 0.39 | 1.8, 2.7, 1.8 | 11.4, 7.4, 5.7 |
| Cold: unanswered, of about 18,000 | None | 0, 0, 0 | 0, 0, 0 | 525, 0, 0 |
| Loading: listings a second; CPU µs each | 1.5 times OpenSearch's; no more | **10,200; 160** | 10,300; 159 | 21,600; 153 |

| 1M listings in 32 shards, 100 a second | Target | 0.4.0 | 0.3.0 | OpenSearch |
|---|---|---|---|---|
| CPU ms a search | | 4.9, 4.5, 4.3 | 13.0, 12.2, 11.8 | 32.3, 29.8, 30.6 |
| As a share of OpenSearch's | 0.167 | 0.15, 0.15, 0.14 | | |
| p50, ms | OpenSearch's | 2.9, 2.6, 2.6 | 8.7, 8.9, 8.3 | 12.3, 10.8, 11.2 |
| p99, ms | OpenSearch's | 17, 10, 13 | 88, 89, 70 | 67, 78, 67 |
| Cold: CPU ms a search | Twice the warm | **16.6, 10.4, 10.4** | 28, 28, 24 | 88, 58, 78 |
| Cold: p99, s | | 3.4, 0.15, 0.04 | 1.8, 1.6, 1.3 | 2.0, 1.7, 1.3 |
| Cold: unanswered, of about 6,000 | None | **41**, 0, 0 | 564, 445, 281 | 2,468, 1,579, 2,339 |
| Loading: listings a second; CPU µs each | 1.5 times OpenSearch's; no more | **15,100; 224** | 15,200; 225 | 17,800; 192 |

The three systems loaded these at the same time on six shared cores, so the rates say little. The kinds of search were not timed apart, so the target that none costs over a third of OpenSearch's is not checked.

Every search after the first minute was answered. The model found none wrong in 3,577 answers of 0.4.0 and 3,550 of 0.3.0. It rejected 6 of OpenSearch's 2,821, all in its first round on 32 shards, which began overloaded. We did not find out why.

For [the standard traffic](figures-0.2.0.md#the-standard-traffic-on-small-shards), a build shortly before 6d73c4d9 took turns with 0.3.0 on a quiet machine. The two are level, and every search was answered. That build watched for slow nodes half as often, which we estimate saved 2% of its cores.

`sluice up --nodes 12`, then `sluice bench --items 200000 --markers 30 --warm-up 45s --duration 25s`

| | 0.4.0 | 0.3.0 |
|---|---|---|
| The nodes' cores | 4.98, 4.50, 4.34 | 4.64, 4.39, 4.56 |
| Freshness p99, ms | 1,052, 1,052, 1,050 | 1,060, 1,072, 1,050 |
| Acknowledgment p99, ms | 211, 207, 215 | 221, 219, 216 |
| Routed p99, ms | 5.9, 5.6, 4.9 | 5.6, 5.3, 5.3 |
| Whole-catalog p99, ms | 15.5, 12.4, 13.4 | 15.6, 12.9, 13.5 |
| Loading, while new replicas [rehearse](../docs/operate/restarts.md) on the same cores, s | **12.1, 10.9, 10.8** | 10.1, 7.3, 7.1 |

A routed search that never repeats takes **0.76** of 0.3.0's CPU on a saturated node, where the target is 0.6. That is 345 µs against 455, in [one run](long-texts-apart.md) on a shard of 300,000 standard listings.

## The search box and loading at 93072692

**Side by side, not alternating**, each node on its own cores; three rounds (traffic seeds 1-3), new processes in each.
Cold is the first 60 s; warm is 30 s after 151 s; 62 updates/s. Store files in memory. 93072692 had searches to replay in rounds 2 and 3 only (that CPU is not counted).
Four generators shared three cores: their own p99 delay was 22-319 ms cold (included in latencies), at most 1.2 ms warm. OpenSearch can need 4 min to warm, which may flatter Sluice.

`bench/search-box --heap 8g --node-cores C -- --items 31000000 --searches 400 --warm-up 91s --duration 30s --checks 200`

| 31M, one shard | 93072692, 8 cores | 0.3.0, 12 cores |
|---|---|---|
| CPU ms | 3.05, 3.15, 2.86 | 16.9, 17.4, 16.8 |
| Share (target 0.1) | **0.18, 0.18, 0.17** | |
| p50 ms | 2.4, 2.3, 2.2 | 10.1, 10.4, 10.1 |
| p99 ms | 27, 25, 23 | 93, 97, 85 |
| Cold CPU ms | **8.5**, 5.7, 5.0 | 22.1, 23.5, 21.4 |
| Cold p50 ms | 4.9, 4.0, 3.6 | 31, 107, 23 |
| Cold p99 s | **7.7**, 0.74, 1.5 | 3.8, 5.0, 2.1 |
| Cold unanswered of ~24,000 | **73**, 0, 0 | 0, 0, 0 |
| Wrong | 0 of 588 | 0 of 588 |
| Load, once, 13 cores each with generator: /s; CPU µs | 45,700; 163 | 44,900; 204 |

The same with `--heap 4g`, `--items 4000000 --shards 2 --searches 300 --checks 500`; Sluice began 20 s after the other nodes.

| 4M, two shards | 93072692, 4 cores | OpenSearch, 5 cores |
|---|---|---|
| CPU ms | 1.77, 1.62, 1.73 | 8.45, 9.25, 7.79 |
| Share (target 0.125) | **0.21, 0.18, 0.22** | |
| p50 ms | 1.5, 1.4, 1.5 | 6.0, 5.9, 5.4 |
| p99 ms | 8.3, 8.1, 8.3 | 53, 59, 39 |
| Cold CPU ms | **4.8, 4.3, 3.8** | 18.0, 15.0, 16.4 |
| Cold p50 ms | 2.6, 2.5, 2.3 | 9,970, 3,183, 4,792 |
| Cold p99 s | 2.8, 0.65, 0.89 | 11.5, 6.4, 12.6 |
| Cold unanswered of ~18,000 | 0, 0, 0 | 1,164, 0, 1,591 |
| Wrong | 0 of 1,470 | 0 of 1,445 |

All searches after the first minute were answered. The unanswered were failures, not 429s; their cause was not captured.

Loading 4M into two shards: new process, 4 GB, equal cores of its own, generator on others (2; 4 for 8-core nodes). Sluice's store ran on its node's cores, and its CPU is not counted. The rate is to the last acknowledgment; CPU includes merges.

| Run | 93072692: /s; µs; s until merged | OpenSearch | Rate share (target 1.5) | CPU share |
|---|---|---|---|---|
| 4 cores, in turn, beside the 31M loads; store in memory | 27,629; 122; 190 | 28,274; 140; 152 | **0.98** | 0.87 |
| The same; store on disk, as below | 33,385; 102; 152 | 33,788; 117; 127 | **0.99** | 0.87 |
| 8 cores, side by side; disturbed by the host (665 s of CPU wait) | 17,830; 292; 254 | 20,456; 350; 204 | 0.87 | 0.83 |
| 8 cores, side by side, cores swapped | 46,279; 98; 103 | 65,883; 120; 68 | **0.70** | 0.82 |

Host CPU wait was under 1 s in the search rounds and the last load; it is unknown for the 4-core and 31M loads.
Not run: 0.3.0 at 4M, 32 shards, each kind apart, a third load on either core count.

## A sale day

[`sluice bench sale-day`](../docs/testing/benchmarking.md#a-sale-day), with each row run once on 16 cores of a 32-core AMD EPYC, beside another such cluster. Each node had one core, and each shard 60,000 short listings or 2,400 standard ones. A quarter of the searches covered the whole catalog.
The first four rows are of commit e9a5b230, the overload of c6bba8c1, and the rest of e817123b. The overload and the sale had 8 nodes. The others had 12, and 2,800 to 3,400 searches a second. Misses are in bold.

| What happens | Target | Answered, %: routed; search box | p99, ms | p99 before |
|---|---|---|---|---|
| A replica is starved | 99.9%, at twice the p99 before | 100; 100 | 30; 65 | 29; 69 |
| A replica stutters | The same | 100; 100 | 43; 99 | 76; 106 |
| A replica is frozen | The same | 100; 100 | 57; 98 | 40; 88 |
| A writer is starved | The same | 100; 100 | 39; 82 | 35; 86 |
| A writer is slow to reach the store | The same | 100; 100 | 30; 73. In one run of three, 42; **376** | 28; 65 |
| A zone of four nodes is lost, at 52% busy | 99.9%, at 55% busy | **99.4; 99.0** | 115; 889 | 24; 49 |
| It returns, at worst | No worse than the loss | 100; 100 | 57; 435 | |
| A group is hot, at first | | 99.9; 100 | 148; 74 | |
| After two minutes | None fails | 100; 100 | 19; 31 | |
| Three times the 5,350 a second that it carries, for 25 s | 90% of the peak's answers, at 250 and 600 ms | **87; 67** of the peak's | **2,124; 2,187** | 157; 378 |
| A sale of 3,975 a second begins, and six nodes are added | | 100; 97.9 | 1,682; 2,107 | 21; 34 |
| Its fourth half minute | | 100; 100 | 646; 730 | |

- The hot group's busiest node used 1.38 times the mean CPU, against a target of 1.6.
- In the sale the freshness p99 was at most 1.4 s, against a target of 3 s, and the store got at most 102 requests a second of its 120. The generator's own delay is in those two rows, with p99s of 397 and 137 ms.
- In the overload the freshness p99 was 4.2 s, and that of acknowledgments 1.7 s. It and the lost zone are [worst in their first five seconds](sale-day.md).

## What else the last runs showed

- At 2f06ad8c, 31M listings loaded at 59,600 a second for 169 µs each, into 7 segments, on 14 cores. Release 0.3.0 had 11 cores: 39,600 a second, 213 µs and 22 segments.
- The standard traffic ran three times each on 2f06ad8c, 0.3.0 and 38a5fd9, but an unquoted expansion in the timing script lost its figures. Only the loads' times remain: 19.4, 24.3 and 18.0 s; 17.6, 19.7 and 16.4 s; 22.9, 17.5 and 16.8 s.
- The one run of `bench/failovers` on twelve nodes, at c3482065, seems to have ended early, and its error was not kept. An earlier form of the script ran through on four nodes.
- In the runs on several nodes, the first 5 to 15 s of each new generator were left out. Its own p99 delay was then 0.3 to 0.6 s, and the searches' p99 1.1 to 2.2 s. At 1,400 searches a second the warm p99 was 16 ms.
