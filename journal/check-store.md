# A test of the user's own bucket

We cannot reach Amazon S3, and each store that speaks its protocol differs somewhere. A node tests the store as it starts, but in under 100 requests, and it says nothing of speed or cost.

| Option | Why, or why not |
|---|---|
| Start a small cluster on the bucket, and run the benchmark | It gives real figures. But a cluster takes a whole bucket, so the user would need a spare one, and minutes |
| Ship the contract test of our S3 client | It needs JUnit, and fails on what Sluice can live with, such as a late listing |
| **The node's own test, and what it has no time for, under one prefix** | One wrapper puts every key under `probes/`, which a live cluster ignores and sweeps. It deletes the keys that it remembers, since a listing may be late |

## The forecast

It draws 100,000 writes from the measured requests: the wait for the log's beat and one PUT, and then the wait for the refresh, the pack's PUT, and the later of the head's PUT and three replicas' GETs.
It leaves out hedging, and a bulk that waits for many writers. Each figure is p99, in ms. The clusters' are from [the manual](../docs/performance.md) and [the slow store's run](speed-benchmarks.md#the-slow-store).

| Store | PUT p50; p99 | Acknowledgment: forecast; cluster | Freshness: forecast; cluster |
|---|---|---|---|
| The test store | 35; 134 | 198; 209 to 218 | 1,034; 1,057 to 1,075 |
| The slow one | 105; 192 | 261; 287 | 1,098; 1,210 |
| MinIO 2025-01-20, one drive, on loopback | 6; 9 | 105; not run | 930; not run |

So it is 2 to 9% too hopeful. We did not fit a correction to two points.

## What it found

We expected SeaweedFS 4.18 to pass. It passed three of the four groups, and in two runs **accepted a PUT with a wrong CRC-32C**. A node refuses it for the same reason. Its races were not reached, so whether its conditions are atomic is not known.
