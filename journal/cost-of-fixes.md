# What the fixes of 0.5.0 cost

Each build took turns with 0.4.0 (66bb50f8) three times, on 32 otherwise idle cores. In the round's last timing, of d9906473, no median in the two tables is worse than 0.4.0's worst run.
By medians, twelve nodes used 5.56 cores against 5.52, and the p99s of routed and whole-catalog searches were 0.8 and 1.6 ms longer. The search box's cold p99 was 83 ms longer.
The first run of d9906473 took more CPU than any of 0.4.0, in both comparisons.

Earlier in the round a `knn` search cost 7 to 10% more CPU, and that was not timed again. On four nodes an acknowledgment took 4 ms longer, and the p99s of routed searches and of freshness were 0.4 and 42 ms longer.
In the last timing, on twelve, the acknowledgment and freshness were each 1 ms longer. All these runs are short and small, so they could miss a cost of a tenth.

## The round's last timing

Each run had the standard traffic and then the search box. The host withheld 48, 109 and 3 s of CPU from the runs of 0.4.0, and 96, 37 and 23 s from the others.
Whole runs, with their loads and clients, took 1,798, 1,822 and 1,554 s of CPU for 0.4.0, and 1,865, 1,665 and 1,648 s for d9906473. Every run passed, and no checked answer was wrong.

The cluster of `sluice up --nodes 12 --zones 3 --store-rps 120 --heap 2g` took `sluice bench --items 200000 --markers 30 --warm-up 40s --duration 25s`.
Every run answered all 80,559 searches and acknowledged all 22,867 updates, which is 3,222 and 915 a second. The time of the load was not kept.

| The standard traffic on twelve nodes | 0.4.0 | d9906473 |
|---|---|---|
| The nodes' cores | 5.52, 6.25, 5.00 | 6.80, 5.46, 5.56 |
| Acknowledgment p50, ms | 111, 117, 115 | 121, 116, 112 |
| Acknowledgment p99, ms | 217, 209, 222 | 218, 209, 209 |
| Routed p50, ms | 1.48, 1.71, 1.28 | 1.95, 1.37, 1.45 |
| Routed p99, ms | 7.5, 9.4, 6.5 | 9.2, 7.2, 8.3 |
| Whole-catalog p99, ms | 22, 24, 20 | 25, 18, 23 |
| Freshness p99, ms | 1,073, 1,059, 1,064 | 1,065, 1,075, 1,057 |
| Blob requests a second | 53, 53, 56 | 54, 56, 56 |

By medians, both builds used more cores than [0.3.0 did earlier](../docs/performance.md#the-standard-traffic), and their searches had longer p99s. It did not take turns with them, so these runs cannot say whether the code or the machine is the cause.

One node then took the search box:

```sh
bin/sluice up --dir /tmp/b --nodes 1 --heap 4g --node-arg=--warm-up-rounds=0 --node-arg=--slow-start=0s
bin/sluice bench search-box --cluster /tmp/b --items 500000 --searches 400 --merge-wait 3s --cold 10s --warm-up 25s --duration 15s --checks 100
```

Our command cut each report at 950 characters, which lost the warm stretch of 15 s. So the table has only the load, the cold stretch and the warm-up, in which every search was answered.

| 500,000 listings | 0.4.0 | d9906473 |
|---|---|---|
| Loading: CPU µs a listing | 167, 153, 149 | 177, 141, 152 |
| The first 10 s: CPU ms a search | 12.4, 14.3, 13.6 | 16.0, 12.9, 13.6 |
| The first 10 s: p50, ms | 2.9, 3.3, 3.1 | 4.3, 2.5, 3.0 |
| The first 10 s: p99, ms | 1,114, 901, 914 | 1,081, 731, 997 |
| The next 25 s: CPU ms a search | 1.78, 1.73, 1.66 | 2.13, 1.39, 1.58 |
| The next 25 s: p50 of plain text, ms | 1.32, 1.26, 1.15 | 1.72, 0.88, 1.07 |
| The next 25 s: p99 of plain text, ms | 5.6, 6.4, 6.4 | 6.9, 4.4, 4.7 |

## Earlier timings

Nodes had `--warm-up-rounds=0 --slow-start=0s`.

Four nodes with 2 GB each took `sluice bench --items 200000 --markers 30 --warm-up 30s --duration 20s`. The host withheld 12, 2 and 111 s of CPU from the runs of 0.4.0, and 27, 6 and 18 s from the others.

| The standard traffic | 0.4.0 | 7b318b77 |
|---|---|---|
| CPU s of the whole run, with its load and client | 762, 713, 769 | 770, 749, 775 |
| Acknowledgment p50, ms | 93, 93, 99 | 98, 97, 95 |
| Acknowledgment p99, ms | 199, 203, 245 | 198, 197, 199 |
| Routed p99, ms | 4.6, 4.4, 5.4 | 5.0, 4.9, 6.4 |
| Freshness p99, ms | 1059, 1037, 1091 | 1101, 1101, 1080 |

One node with 4 GB took `sluice bench search-box --items 500000 --searches 400 --merge-wait 3s --cold 10s --warm-up 25s --duration 15s --checks 100`. The host withheld processors in the first run of ee60bd3a and the second of 0.4.0.

| The search box | 0.4.0 | ee60bd3a |
|---|---|---|
| p50, ms | 1.32, 1.28, 0.88 | 1.66, 1.11, 0.92 |
| p99, ms | 5.9, 4.9, 3.8 | 6.2, 4.7, 4.3 |
| CPU s of the whole run, with its load and client | 262, 286, 237 | 277, 268, 238 |

One node with 8 cores and 4 GB took `sluice bench offers --items 200000 --merge-wait 3s --warm-up 12s --duration 10s`, and then `sluice bench vectors --items 100000 --merge-wait 3s --filters none,tenth --warm-up 15s --duration 5s --checks 30`.

| Offers and vectors | 0.4.0 | 91b7205b |
|---|---|---|
| CPU µs for a change to an offer, by `doc` | 75, 65, 73 | 67, 63, 65 |
| The same by script | 82, 81, 77 | 78, 79, 76 |
| CPU µs to load a vector | 210, 204, 194 | 221, 215, 219 |
| CPU ms for a `knn` search | 0.72, 0.67, 0.64 | 0.71, 0.78, 0.70 |
| The same with a filter that passes a tenth | 0.85, 0.76, 0.73 | 0.84, 0.90, 0.82 |

Four nodes with 2 GB each and TLS took `sluice bench --items 200000 --markers 30 --warm-up 30s --duration 20s`. The host withheld 12, 56 and 5 s of CPU from the runs of 0.4.0, and 40, 9 and 4 s from the others.

| The standard traffic under TLS | 0.4.0 | b1aae5fe |
|---|---|---|
| The nodes' cores | 3.87, 4.18, 3.80 | 4.59, 4.09, 3.80 |
| Acknowledgment p50, ms | 97, 99, 96 | 101, 94, 96 |
| Acknowledgment p99, ms | 199, 204, 206 | 203, 205, 204 |
| Routed p99, ms | 5.1, 5.8, 5.2 | 6.1, 5.1, 5.2 |
| Whole-catalog p99, ms | 15, 15, 16 | 27, 17, 13 |
| Freshness p99, ms | 1125, 1094, 1063 | 1073, 1101, 1048 |

One node with 8 cores and 2 GB took 300,000 documents of a keyword, a number, a text and a completion, from six clients in bulks of 5,000. They were sent three times with rising external versions, and then each had its number updated. One client then asked for 300 pages of a `composite` of the keyword and the number, after 300 to warm up.

| Versions and composites | 0.4.0 | b1aae5fe |
|---|---|---|
| The first load, on a cold node, s | 6.4, 5.3, 5.5 | 5.8, 6.5, 6.2 |
| The third load, s | 4.3, 4.0, 4.2 | 4.4, 4.7, 4.2 |
| The updates, s | 4.1, 3.6, 4.0 | 3.9, 4.1, 3.8 |
| A page of 100 buckets, ms | 18.8, 20.5, 18.5 | 18.6, 22.0, 18.0 |
