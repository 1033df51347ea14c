# What the fixes of 0.5.0 cost

Each build took turns with 0.4.0 three times, on a machine of 32 cores that ran nothing else. Nodes had `--warm-up-rounds=0 --slow-start=0s`. No difference lies beyond the spread between runs, but these runs are short and small, so they would miss a cost of a tenth.

Four nodes with 2 GB each took `sluice bench --items 200000 --markers 30 --warm-up 30s --duration 20s`.

| The standard traffic | 0.4.0 | a6459439 |
|---|---|---|
| Nodes' cores | 3.29, 2.81, 3.40 | 3.13, 3.25, 3.17 |
| Acknowledgment p99, ms | 189, 197, 246 | 192, 201, 196 |
| Routed p99, ms | 4.6, 4.1, 5.1 | 4.2, 4.6, 4.3 |
| Freshness p99, ms | 1121, 1099, 1128 | 1093, 1100, 1099 |

One node with 4 GB took `sluice bench search-box --items 500000 --searches 400 --merge-wait 3s --cold 10s --warm-up 25s --duration 15s --checks 100`. The host withheld processors in the first run of ee60bd3a and the second of 0.4.0.

| The search box | 0.4.0 | ee60bd3a |
|---|---|---|
| p50, ms | 1.32, 1.28, 0.88 | 1.66, 1.11, 0.92 |
| p99, ms | 5.9, 4.9, 3.8 | 6.2, 4.7, 4.3 |
| CPU s of the whole run, with its load and client | 262, 286, 237 | 277, 268, 238 |

Scripts, offers, composites, `knn`, external versions and TLS were not timed.
