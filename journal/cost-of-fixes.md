# What the fixes of 0.5.0 cost

Each build took turns with 0.4.0 three times, on a machine of 32 cores that ran nothing else. Nodes had `--warm-up-rounds=0 --slow-start=0s`. By medians, a `knn` search costs 7 to 10% more CPU, an acknowledgment takes 4 ms longer, and the p99s of routed searches and of freshness are 0.4 and 42 ms longer. These runs are short and small, so they could miss a cost of a tenth.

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
