# What the fixes of 0.7.0 cost

The fixes touched the bulk path, every search and the facets. So the build before them, ecc21cba, took turns with a later one three times, on an otherwise idle machine of 32 cores (AMD EPYC, virtual).
The later build was 881adb26 for the standard traffic, and 7d3d75ab, which has one more fix to facets, for the loads and the search box.

By medians, a warm search-box search took 7 to 9% more CPU, and the nodes took 10% more under the standard traffic. The CPU of a load stayed within 3%, and so did the p99s of acknowledgments, routed searches and freshness.
Three medians are over 10% worse: the p50 and p99 of whole-catalog searches, and the search box's CPU on a million listings while it warmed up.

The runs are short, and the two builds' ranges overlap in each of those figures. They suggest that a search costs a little more, and do not settle how much. Nothing was profiled.

## Method

All requests went through HTTP, with seed 7013. The old build ran first in each pair, and every run had a new cluster, whose nodes had `--warm-up-rounds=0 --slow-start=0s`.
Each build was driven by its own generator. The later one keeps its connections for longer and allows fewer: 256 to a node for all standard searches together, and 64 for the search box. That change was not timed by itself.

Every run passed, every search was answered, and no checked answer was wrong. The tables give the runs in order, and the change of the median.

## The standard traffic

```sh
bin/sluice up --dir /tmp/c --nodes 12 --zones 3 --store-rps 120 --heap 2g --node-arg=--warm-up-rounds=0 --node-arg=--slow-start=0s
bin/sluice bench --cluster /tmp/c --scale 1/25 --items 200000 --seed 7013 --markers 30 --warm-up 45s --duration 30s
```

Each run answered 95,410 searches and acknowledged all 28,516 updates, which is 3,180 and 951 a second.

| Twelve nodes | ecc21cba | 881adb26 | Change |
|---|---|---|---|
| The nodes' cores | 5.11, 5.51, 5.98 | 5.73, 6.05, 6.12 | +10% |
| Acknowledgment p50, ms | 118, 121, 121 | 116, 116, 119 | -3% |
| Acknowledgment p99, ms | 206, 218, 220 | 217, 221, 221 | +2% |
| Routed p50, ms | 1.35, 1.51, 1.71 | 1.49, 1.64, 1.68 | +9% |
| Routed p99, ms | 6.40, 6.18, 6.55 | 6.70, 6.56, 6.56 | +3% |
| Routed facets p50, ms | 1.53, 1.70, 1.93 | 1.69, 1.84, 1.89 | +8% |
| Routed facets p99, ms | 7.01, 6.57, 6.96 | 7.44, 6.84, 6.76 | -2% |
| Whole-catalog p50, ms | 4.50, 4.67, 5.12 | 4.80, 5.30, 5.34 | +13% |
| Whole-catalog p99, ms | 17.8, 17.2, 18.7 | 21.2, 15.4, 23.7 | +19% |
| Freshness p99, ms | 1,045, 1,058, 1,075 | 1,063, 1,071, 1,075 | +1% |
| Blob requests a second | 53, 53, 54 | 53, 53, 53 | 0% |
| The generator's cores | 0.82, 0.89, 0.98 | 0.89, 1.00, 1.02 | +12% |
| The store's cores | 0.15, 0.16, 0.17 | 0.17, 0.17, 0.19 | +6% |
| CPU that the host withheld, s | 9, 9, 50 | 6, 88, 23 | |

A run has only 460 whole-catalog searches, so their p99 rests on about five. The CPU of both builds rose from each run to the next, as did the generator's, so drift of the machine may be part of the difference.

## Loads and the search box

Each measurement had one new node of 4 GB on ten cores, which it shared with its store, and a generator on six others.
One half of the machine ran the million listings. Meanwhile the other ran the load of standard listings, and then the 100,000.

```sh
taskset -c 0-9 bin/sluice up --dir /tmp/b --nodes 1 --heap 4g --processors 10 --node-arg=--warm-up-rounds=0 --node-arg=--slow-start=0s
taskset -c 10-15 bin/sluice bench load --cluster /tmp/b --items 300000 --seed 7013
# On a new cluster each, with 100000 and with 1000000:
taskset -c 10-15 bin/sluice bench search-box --cluster /tmp/b --items 1000000 --seed 7013 --traffic-seed 7013 \
  --searches 600 --merge-wait 3s --cold 10s --warm-up 30s --duration 20s --checks 100
```

The host withheld under 1 s of CPU from each run of ecc21cba, and 6, 0.5 and 83 s from those of 7d3d75ab.

| Loads, on a cold node, with their merges | ecc21cba | 7d3d75ab | Change |
|---|---|---|---|
| 300,000 standard listings: CPU µs each | 364, 311, 306 | 307, 303, 289 | -3% |
| The same: listings a second | 14,858, 18,342, 18,121 | 18,811, 19,036, 19,521 | +5% |
| 100,000 short listings: CPU µs each | 176, 169, 168 | 174, 172, 175 | +3% |
| 1,000,000 short listings: CPU µs each | 101, 91, 88 | 91, 90, 85 | -1% |

The model checked 89 answers in each run of the search box.

| The search box, 100,000 listings | ecc21cba | 7d3d75ab | Change |
|---|---|---|---|
| The first 10 s: CPU ms a search | 7.14, 7.05, 6.59 | 7.21, 6.64, 6.95 | -1% |
| The next 30 s: CPU ms a search | 1.29, 1.30, 1.18 | 1.29, 1.16, 1.93 | 0% |
| The last 20 s: CPU ms a search | 0.869, 1.005, 0.944 | 1.025, 0.947, 1.776 | +9% |
| The last 20 s: p50, ms | 0.78, 0.92, 0.88 | 0.95, 0.84, 3.97 | +8% |
| The last 20 s: p99, ms | 4.2, 4.1, 4.1 | 4.3, 4.3, 61.3 | +5% |

The third run of 7d3d75ab was far slower, in every kind of search. It is the run from which the host withheld 83 s, which is the likely cause. It was not repeated.

| The search box, 1,000,000 listings | ecc21cba | 7d3d75ab | Change |
|---|---|---|---|
| The first 10 s: CPU ms a search | 10.85, 9.66, 10.26 | 9.64, 9.38, 10.56 | -6% |
| The next 30 s: CPU ms a search | 1.82, 1.85, 1.88 | 1.87, 2.09, 2.05 | +11% |
| The last 20 s: CPU ms a search | 1.028, 1.081, 1.020 | 1.142, 1.039, 1.097 | +7% |
| The last 20 s: p50, ms | 0.99, 1.04, 0.98 | 1.13, 0.97, 1.06 | +7% |
| The last 20 s: p99, ms | 4.7, 5.1, 4.5 | 5.0, 4.6, 4.8 | +2% |

## Not timed

- `geo_shape` queries, the heavy mix, regions, vectors and TLS.
- Choices of many terms, and fuzzy words apart from their small share of the search box.
- Overload, and nodes that are short of disk or memory.
- Commits after 7d3d75ab, among them a change to how a primary counts its memory (9569d82d).
