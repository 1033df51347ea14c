# Builds between 0.5.0 and 0.6.0

These stood in [the manual](../docs/performance.md) until later runs replaced them.

## The standard traffic

Commit 03823415 took turns with 29d3babb by the same commands, on another machine. Every search was answered.

| | 03823415 | 29d3babb |
|---|---|---|
| Freshness p99, ms | 1,057, 1,070, 1,058 | 1,057, 1,035, 1,061 |
| Acknowledgment p99, ms | 214, 216, 217 | 216, 217, 209 |
| Routed p99, ms | 3.4, 11, 7.6 | 6.3, 7.2, 3.2 |
| The nodes' cores, in their second minute | **8.2, 9.6, 8.5** | 7.8, 7.7, 6.9 |

## A shard as one of 400

Commit d6a44262 ran [`bench/real-shard`](../docs/testing/benchmarking.md#a-shard-as-one-of-400) three times on 31M listings, at the real rate on seven cores, with 120 s of warm-up and 30 s measured. Every search was answered, and none of 897 checked answers was wrong.

| | Target | Result |
|---|---|---|
| CPU ms a search | 1.0, and then 0.7 | **1.21, 1.65, 1.35** |
| The same on a full node, whose shards share a request (estimated) | | 0.93, 1.31, 1.04 |
| p99, ms | | 16, 29, 19 |
| A lone node, which also fetches: [one run](off-heap.md) of f31d6862 on three busy cores | 1.3 | **1.89** |

Commit 29d3babb, whose speed is that of 0.5.0, took turns with it. It ran out of heap twice, and once carried 18% of the rate at 7.9 ms, so there is no fair ratio.

## The heavy mix

Commit d6a44262 took turns with OpenSearch 3.5 in [`bench/heavy-mix --items 400000`](../docs/testing/benchmarking.md#the-heavy-mix), with all 17 kinds and three minutes of warm-up. Other benchmarks ran on other cores.

| | Target | Result |
|---|---|---|
| CPU ms a search; OpenSearch's | | 2.5, 2.8, 2.0; 12.8, 14.3, 10.1 |
| As a share of OpenSearch's; at random instants | 0.167 | **0.195; 0.30** |
| The worst kind, which is completion | 0.5 | 0.37 |
| Kinds with a higher p50 or p99 | None | None |

One of 1,020 pairs of answers differed, in the total of a search with fuzzy words. [That comes from deleted documents](bugs/fuzzy-totals-differ.md), and neither answer is wrong.

## Several nodes

At full size a replica's node gets 14,200 searches of a shard each second, or 444 for each of its 32 cores. Here three replicas have three cores each, a writer has one, and each holds two shards of 4M listings.
So 2,000 searches a second is the same load for each core, **on shards an eighth of the real size**. All 8,000 have been sent only to [small shards](../docs/performance.md#many-machines).

Commit c3482065 ran `sluice up --nodes 4 --heap 3g --processors 3`, pinned with `taskset`. Then `sluice bench search-box --items 8000000 --shards 2 --replicas 3 --duration 25s` sent to the warm replicas, which answered every search.

| Searches a second | CPU ms each, on the replicas | p50, ms | p99, ms (target: 150) |
|---|---|---|---|
| 2,000 | 1.8, 1.9, 2.1 | 1.8, 2.1, 2.7 | 22, 25, 30 |
| 2,600 | 1.6 | 2.2 | 43 |

When all had just started, with no searches to replay, they left **a third unanswered** of 600 a second in their first 45 s.

## Feeds and many indices

| | Target | Result | 29d3babb | Method |
|---|---|---|---|---|
| Loading; reindexing; changing 400,000 short listings: share of OpenSearch's CPU | 0.6 | **0.85; 0.90; 0.86** | | d6a44262: `bench/feeds`, four cores, medians of three |
| Times its rate | 1.5 | **1.09; 1.34; 1.17** | | The same |
| For 100,000 long listings: CPU | 0.6 | **0.66; 0.73; 0.68** | | The same |
| Rate | 1.5 | **1.22**; 1.67; **1.29** | | The same |
| A feed of all listings to one group, a second | Three times | **14,100 to 18,600** | 6,800 to 7,800 | ecc1654c: `bench/refeed.py --items 100000 --seconds 20 --lead 45` |
| Routed p99 meanwhile, ms | 25 | **23 to 36** | 6 to 8 | The same |
| 2,600 indices: writes resume after a kill; all primaries, s | 3 | **3.3; 26** | | [`bench/many-indices.py`](thousands-of-shards.md), one run on three busy cores |
| After a restart: searches; writes, s | 30 | **31 to 34; 40 to 46** | | The same, twice |
| Idle cores | 0.3 | **0.40 to 0.47** | | The same |

## A sale day

[`sluice bench sale-day`](../docs/testing/benchmarking.md#a-sale-day) ran each row once. Each node had one core, and each shard 60,000 short listings or 2,400 standard ones. A quarter of the searches covered the whole catalog.
The overload and the sale had 8 nodes. The others had 12, and about 3,000 searches a second. Each cell has routed searches first, and then the search box's.

| What happens | Target | Answered, % | p99, ms | p99 before | Commit |
|---|---|---|---|---|---|
| A replica is frozen | The same | 100; 100 | 57; 98 | 40; 88 | e9a5b230 |
| A writer is slow to reach the store | The same | 100; 100 | 30; 73. Once in three, 42; **376** | 28; 65 | e817123b |
| A sale begins: 3 times the searches, 10 times the updates, six more nodes | See below | 100; 97.9 | 1,682; 2,107 | 21; 34 | e817123b |

Those rows predate [the present rule for refusing searches](admission.md). These have it:

| What happens | Target | Result |
|---|---|---|
| Three times the most that is answered, from 60% busy: two seeds on e43138db | 90% of the peak's answers | **84**; 95%, and **79; 84**% |
| | A p99 of 250; 600 ms | **1,273; 1,419**, and **1,487; 1,667**. Most seconds had about 100; 450 |
| | Acknowledgments and freshness keep their targets | p99s of **1.2 and 1.8 s**; **2.0 and 2.5 s** |
| [A zone is lost](last-copies-and-moves.md), at 53% busy | 99.9% within 500 ms | Met over 20 s, with none refused |
| It returns | The same | None refused. **99.85%** of the search box's were in time, in the worst 20 s |
| A replica is starved | 99.9%, at twice the p99 | Met |
| A writer is starved | The same | A p99 of **98; 303** ms, against 29; 65 |

In the sale, freshness p99 stayed within 1.4 s, against a target of 3 s. The store got at most 102 requests a second of its 120.

## The standard traffic of d9906473 and ed745173

Twelve nodes hold 16 shards of 12,500 listings, and take 1,000 updates and 3,200 searches a second, of which 16 cover the whole catalog. *Freshness* runs from an update's acknowledgment until every replica shows it.
Sluice is commit d9906473, which took turns with 0.4.0 three times on 32 otherwise idle cores. The columns of 0.3.0 and the baseline were taken earlier, and did not take turns with it.

```sh
bin/sluice up --dir /tmp/c --nodes 12 --zones 3 --store-rps 120 --heap 2g
bin/sluice bench --cluster /tmp/c --items 200000 --markers 30 --warm-up 40s --duration 25s
```

| | Target | Sluice | 0.3.0 | Baseline |
|---|---|---|---|---|
| Freshness p99, ms | 1,200 | 1,065, 1,075, 1,057 | 1,056, 1,067, 1,037 | 1,129, 1,119, 1,141 |
| Acknowledgment p99, ms | 300 | 218, 209, 209 | 212, 208, 207 | 244, 278, 245 |
| Routed p99, ms | 25 | 9.2, 7.2, 8.3 | 6.8, 5.0, 5.1 | 9.0, 9.3, 8.7 |
| Whole-catalog p99, ms | 150 | 25, 18, 23 | 17, 16, 14 | 29, 34, 36 |
| Searches answered | 99.99% | All | All | All |
| Blob requests a second | 60 | 54, 56, 56 | 56, 55, 56 | 56, 56, 56 |
| The nodes' cores | No more than 0.3.0 | **6.80, 5.46, 5.56** | 5.15, 4.45, 4.48 | 7.32, 8.11, 7.40 |
| Loading the listings, s (as of d3687b0b) | No more than 0.3.0 | **13.0, 8.5, 9.3** | 6.8, 7.3, 6.9 | 11.0, 10.8, 10.2 |

In [its turns](cost-of-fixes.md), 0.4.0 used 5.52, 6.25 and 5.00 cores, and had a routed p99 of 7.5, 9.4 and 6.5 ms.
The host withheld 96, 37 and 23 s of CPU from the runs of d9906473, and 48, 109 and 3 s from those of 0.4.0. Each run included the 500,000 listings below.

Commit ed745173 took turns with 0.5.0 by the same commands, with 55 s of warm-up, on 14 cores beside a large load. It went first in each pair, and costs fell throughout. Every search was answered.

| | ed745173 | 0.5.0 |
|---|---|---|
| Freshness p99, ms | 1,070, 1,075, 1,100 | 1,068, 1,082, 1,063 |
| Acknowledgment p99, ms | 217, 215, 236 | 233, 217, 212 |
| Routed p99, ms | **50**, 17, 8.1 | 20, 11, 5.5 |
| Whole-catalog p99, ms | 61, 38, 25 | 38, 28, 15 |
| The nodes' cores | **8.0, 6.3, 5.5** | 6.3, 5.4, 4.7 |

Why it takes more CPU is not known.

## The search box beside OpenSearch, at 2f06ad8c

[Shoppers' searches](../docs/testing/benchmarking.md#the-search-box) cover the whole catalog, and 30% repeat. One node takes them, and 62 updates a second. *Cold* is the first minute of a new process.
It [replays its last run's searches](arriving-warm.md) before it is ready, and that CPU is not counted. In the first round it had none.
Commit 2f06ad8c took turns with OpenSearch 3.5. No checked answer was wrong, and every warm search was answered.

`sluice bench search-box` had `--items 4000000 --shards 2 --searches 300 --duration 25s --each-kind 5s`, five cores and 4 GB. Sluice warmed for 105 s in each round. OpenSearch stayed running, after 200 s of warming.

| 4M listings in two shards | Target | Sluice | OpenSearch |
|---|---|---|---|
| CPU ms a search | | 2.6, 2.7, 2.0 | 10.2, 11.0, 9.3 |
| As a share of OpenSearch's | 0.125 | **0.26, 0.24, 0.22** | |
| That of plain text; of the six other kinds, by medians | A third | **0.38**; 0.12 to 0.31 | |
| p50, ms | Lower for every kind, as it was | 2.6, 2.3, 1.7 | 8.0, 9.5, 7.3 |
| p99, ms | The same | 12, 12, 11 | 78, 79, 49 |
| Cold: CPU ms a search, with all answered | Twice the warm | 4.7, 4.1, 2.9 | |

[Earlier builds](figures-before-0.4.0.md) had shares of 0.18 to 0.22 there, when each system warmed for 151 s. Whether the method explains the rise is not known.

| | Target | Result | Method |
|---|---|---|---|
| 1M listings in 32 shards: share of OpenSearch's CPU | 0.167 | 0.15, 0.15, 0.14 | [Commit 8951e514](figures-before-0.4.0.md) |
| CPU after an idle spell; after a merge | Twice the warm | 1.06; 1.10 times, with none refused | [4M listings](first-minute.md) |

## A shard as one of 400, at ed745173

Commit ed745173 and release 0.5.0 each ran [`bench/real-shard`](../docs/testing/benchmarking.md#a-shard-as-one-of-400) three times on the same 31M listings, side by side on seven cores each, with 120 s of warm-up and 25 s measured. The release needed a heap of 8 GB, against 4.5.
Every search was answered, and none of 373 checked answers was wrong.

| | Target | Result | 0.5.0 |
|---|---|---|---|
| CPU ms a search | 1.0, and then 0.7 | **1.19, 1.20, 1.21** | 1.92, 1.94, 1.99 |
| The same on a full node, whose shards share a request (estimated) | | 0.90, 0.91, 0.94 | 1.51, 1.61, 1.68 |
| p99, ms | | 15, 14, 16 | 22, 22, 22 |
| A lone node, which also fetches: one run of 36ee33b8 on three busy cores | 1.3 | **1.47** | |

## The heavy mix at ed745173

Commit ed745173 took turns with OpenSearch 3.5 in [`bench/heavy-mix --items 400000`](../docs/testing/benchmarking.md#the-heavy-mix), with all 17 kinds and two minutes of warm-up on ten cores. Other benchmarks ran on other cores. The run passed its check.

| | Target | Result |
|---|---|---|
| CPU ms a search; OpenSearch's | | 3.3, 2.6, 2.5; 15.4, 12.7, 14.3 |
| As a share of OpenSearch's; at random instants | 0.167 | **0.178; 0.36** |
| The worst kind, which is completion | 0.5 | 0.41 |
| Kinds with a higher p50 or p99 | None | **Completion's p99, by 9%** |

## A small catalog

Commit d9906473 took turns with 0.4.0 three times on 32 otherwise idle cores. The node's own warming was off, and no checked answer was wrong.
The figures cover the load and the first 35 s of searches, all of which were answered. Those of the last 15 s, the warm stretch, were not kept.

```sh
bin/sluice up --dir /tmp/b --nodes 1 --heap 4g --node-arg=--warm-up-rounds=0 --node-arg=--slow-start=0s
bin/sluice bench search-box --cluster /tmp/b --items 500000 --searches 400 --merge-wait 3s --cold 10s --warm-up 25s --duration 15s --checks 100
```

| 500,000 listings | 0.4.0 | d9906473 |
|---|---|---|
| Loading: CPU µs a listing | 167, 153, 149 | 177, 141, 152 |
| The first 10 s: CPU ms a search | 12.4, 14.3, 13.6 | 16.0, 12.9, 13.6 |
| The first 10 s: p50, ms | 2.9, 3.3, 3.1 | 4.3, 2.5, 3.0 |
| The first 10 s: p99, ms | 1,114, 901, 914 | 1,081, 731, 997 |
| The next 25 s: CPU ms a search | 1.78, 1.73, 1.66 | 2.13, 1.39, 1.58 |
| The next 25 s: p50 of plain text, ms | 1.32, 1.26, 1.15 | 1.72, 0.88, 1.07 |
| The next 25 s: p99 of plain text, ms | 5.6, 6.4, 6.4 | 6.9, 4.4, 4.7 |

## Other searches

| | Target | Result | Method |
|---|---|---|---|
| A routed search on a saturated node | 0.6 of 0.3.0's CPU | 0.60, 0.59, **0.65, 0.67, 0.67** | [300,000 listings, no repeats, on a busy Intel machine](frames.md) |
| Nested offers: the mix; each of five kinds | A third of OpenSearch's CPU | **0.37**; 0.20 to **0.69** | b7855037: [`bench/offer-cost.py`, 1M listings, busy](nested.md#a-million-listings) |
| Nested offers, against 0.5.0 | No worse | **7 to 19% more CPU** | 7b3107c9: 150,000 listings at a low rate, three turns, busy |
| Templates, ranges, shapes and the rarer queries | Half of OpenSearch's CPU | **0.21 to 2.36**, with three of 17 kinds under half | 625d9996: [`bench/relevance.py`](catalog-types.md), on two busy cores with Sluice still compiling |
| 100,000 new synonyms are live | 5 s | 1.7 to 2.7 s on one node. **Up to 10.4** on three new ones that share two cores | fa24ba88: `bench/live-synonyms.py`. No search failed |
| Checking an API key | No CPU | **2 to 3 µs** | [Two nodes on two busy cores](access.md) |
| | Twice a flat search's | 0.88; at most 1.02 | The same |
| A standard whole-catalog search of 31M; with no repeats | 5; 11 ms | 2.9; 8.2 ms | 0.2.0: `bench/thin`, the search's own CPU |

## Feeds, single requests and many indices, up to d7c0d325

*Before* is commit 29d3babb, whose speed is that of 0.5.0. A range is of three turns.

| | Target | Result | Before | Method |
|---|---|---|---|---|
| Loading; reindexing; changing 400,000 short listings: share of OpenSearch's CPU | 0.6 | **0.66; 0.85; 0.72** | | [`bench/feeds`](loads-and-the-cache.md), four busy cores, medians of three |
| Times its rate | 1.5 | **1.34; 1.38; 1.25** | | The same |
| For 100,000 long listings: CPU | 0.6 | 0.50; 0.52; 0.50 | | The same. Another machine had 0.60; 0.59; 0.56 |
| Rate | 1.5 | 1.68; 2.07; 1.75 | | The same. That machine had **1.27**; 1.82; 1.62 |
| Loading 5M short listings: CPU µs each | | 84 to 91 | 97 to 110 | ecc1654c: `bench/search-box --rounds 0`, 8 cores |
| A feed of all listings to one searched group, a second | Three times | **12,600, 14,900, 17,400** | 5,600, 6,900, 7,800 | d7c0d325 beside 0.5.0: `bench/refeed.py --items 100000 --seconds 20 --lead 45`, eleven quiet cores each |
| Routed p99 of the median second meanwhile, ms | 25 | 22, 17, 16 | 11, 7.3, 8.2 | The same |
| One client's write; get: p50 over one request to the store | 1.5 | 1.20 to 1.41; 1.15 to 1.28 | About 100 ms each | d098554b: `bench/feeds --size quick -- --parts pages`, three busy cores |
| The same on a store with no latency, ms | 1.5 times its 3.1; 0.3 | **6.2; 3.3** | 100 | [`bench/lone-client.py`](returning-callers.md#the-floor), warm, one run on three busy cores |
| Gets with `realtime=false` a second, from 32 clients | OpenSearch's 6,800 to 9,100 | 7,000 to 11,300 | 321 | The same |
| 2,600 indices: writes resume after a kill, median; last; all primaries, s | 3 | 2.9; **4.8; 27.5** | | [`bench/many-indices.py`](thousands-of-shards.md), one run on three very busy cores |
| After a restart: searches; writes, s | 30 | **36 to 40; 62 to 72** | | The same, twice |
| Idle cores: the busiest node; the others | 0.3 | **0.35**; 0.15 to 0.29 | | The same |
| 300 indices: a failover; a restart, s | | 1.9 to 2.1; 12.5 to 15.3 | 1.5 to 1.8; 11.8 to 13.0 | The same script on nine quiet cores, before takeovers were shortened |

## A sale day at d1d82466

Commit d1d82466 ran each row of [`sluice bench sale-day`](../docs/testing/benchmarking.md#a-sale-day) once on a quiet machine, with eight nodes of one core and spells of 20 to 25 s. A shard had 60,000 short listings or 2,400 standard ones, and a quarter of the searches covered the whole catalog.
Pairs are routed searches, and then the search box's.

| What happens | Target | Result | 0.5.0 |
|---|---|---|---|
| Three times the most that is answered | 90% of the peak's answers | **80**; 97% | 74; 57% |
| Answers a second in it | | 3,351; 1,373 | 3,738; 733 |
| Their p99, ms | 250; 600 | 201; 519 | 3,138; 3,863 |
| Acknowledgment; freshness p99 meanwhile, ms | 300; 1,200 | 237; 1,174 | 4,061; 4,727 |
| The same overload with one group starved: the search box's answers a second | 90% of its peak | 1,159, or **72%** | 679 |
| A writer is starved | 99.9%, at twice the p99 | 41; 70 ms, against 26; 53 | |
| A writer is slow to reach the store | The same | Met | |
| A replica is frozen | The same | 99.95; **99.88**%, at **200; 381** ms against 24; 46 | |
| Three of the eight are lost, just after another restarted | 99.9% within 500 ms | **88; 93**% answered | |
| They return | The same | **99.4; 97.7**% in the worst spell | |
| Searches triple in eight minutes, and three nodes are added to four | 99.9% | **99.8%** | |

The rows `hot-group` and `sale` have no valid run on this build.

## A second region at d7c0d325

Commit d7c0d325 ran [`bench/regions`](second-region.md#figures) once on the standard traffic, with twelve nodes a side on 32 cores, 90 ms apart. Its generator was late by up to 0.9 s, so its searches' latencies say little.

| | Target | Result |
|---|---|---|
| The follower's freshness p99; while every shard merges | 3 s | 1.68; 1.86 |
| Bytes across the link, over those that the leader stores | 1.2 | 0.98; 1.00 |
| Requests a second to the leader's store; the follower's | 120 | **124 to 128**, of which the follower made 65 to 71; 31 to 41 |
| The leader's acknowledgment p99; while every shard merges | 300 ms | 230; **1,732** |
| A planned promotion; a forced one | 10; 60 s | 7.7; 2.9 |
| Cores with no searches, at two nodes a side (0b08d2b0): the leader; the follower | | 0.70; 0.40 |

## Many machines with small shards

Each [run](../docs/testing/scale.md) was made once, on virtual machines of two cores, with TLS, shards of 62,500 listings and 400 whole-catalog searches a second. No hit was wrong.
The history of [300 machines](three-hundred-machines.md) broke no promise. In that of [48](machines-without-a-coordinator.md), the judge flagged one ordering by 4 ms, between two machines whose clocks were not synchronized.

| | Target | 48 nodes, c3482065 | 300 nodes, 0.2.0 |
|---|---|---|---|
| Steady searches answered | 99.99% | All | All |
| Blob requests a second for each node | 5 | 4.6 | 4.55 |
| Steady p99: freshness; acknowledgment | 1.2 s; 300 ms | 1.09 s; 235 ms | **1.28 s; 403 ms** |
| Steady p99: routed; whole-catalog | 25; 150 ms | 10; 41 | **53; 289** |
| A merge wave: p99 of freshness; routed; whole-catalog | 1.3 s; 50; 300 ms | 1.13 s; **51**; 76 | **1.31 s; 107; 319** |
| Searches refused in it | None | None | **253** |
| One node fails: routed; whole-catalog p99 | 50; 300 ms | 24; 61 | 36; 182 |
| Whole-catalog searches answered then; with a zone lost | 99.9% | 99.9; **91.0** | 99.91; **92.0** |
| Writes resume after a kill; a pause; a cut | 1; 4; 4 s | **1.37**; 3.06; 2.95 | **2.8; 5.1; 6.4** |
| After a lost zone | 4 s | 1.52, not the controller's | **9.4** |
| A planned move or restart: writes wait | 1 s | 0.51 | **1.02** |

On 300 machines, freshness once reached 5.5 s, and requests waited 10 s as a lost zone returned. [Neither shows on one machine](load-on-one-machine.md).

[Two later runs](where-the-time-goes.md) had 300 nodes of four cores, no faults, and up to 8,000 whole-catalog searches a second. No answer was wrong. The second had far more starved hosts, so the builds cannot be compared closely.

| | Target | 354c9e49 | 89c3e655 |
|---|---|---|---|
| At 400 a second, p99: freshness; acknowledgment | 1.2 s; 300 ms | 1.16 s; **684 ms** | **1.53 s; 631 ms** |
| Routed; whole-catalog | 25; 150 ms | **75**; 142 | **281; 348** |
| Whole-catalog searches answered, of 2,000; 4,000; 8,000 a second | 99.99% | All; 99.99; **64.9** | **98.8; 67.9; 32.8** |

## Loading short listings, before 0.5.0

| | Target | Result | Commit and command |
|---|---|---|---|
| Short listings: rate over OpenSearch's | 1.5 | 1.50, **1.29, 1.19** | f8b445a2: `bench/search-box --rounds 0`, 2M on four cores, busy |
| The same for the 4M above, whose generator had only two cores | 1.5 | **1.00**, and merged 69 s later | 2f06ad8c |
| Its CPU for a listing, merges included | OpenSearch's | 130 µs against 140 | The same |
