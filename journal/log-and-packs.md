# The log's interval, hedging, and shared packs

## Problem

At 1/25 scale the whole cluster may use 60 requests/s, and must acknowledge within 300 ms and be fresh within 1.25 s. The log is over half of those requests and packs are a quarter, so both are trade-offs.

## What we ran

Commit `b8a2d46` has a switch for each variant, and the next commit takes them out. Twelve nodes, 16 shards of about 4,000 listings with three replicas, the standard store with no cap, about 1,080 updates/s and almost no searches, on 16 quiet cores. Each figure is one 40 s run; the switches changed on a running cluster, in varying order.

| Variant | Requests/s | Acknowledgment p50, ms | Acknowledgment p99, ms | Freshness p99, ms |
|---|---|---|---|---|
| 100 ms, 5% hedged, shared packs | 57 | 127 to 132 | 301, 290, 297, 331 | 1,138, 1,182, 1,176, 1,161 |
| **The same, all writers on one beat** | 57 | 118 to 122 | 270, 293, 309, 306 | 1,152, 1,154, 1,195, 1,176 |
| No hedging of the log | 55 | 129, 130 | 285, 313 | 1,155, 1,172 |
| Log every 50 ms | 87 | 95, 99 | 277, 283 | 1,172, 1,192 |
| Log every 200 ms | 41 | 185, 191 | 377, 351 | 1,145, 1,141 |
| One object per shard | 111 | 125, 128 | 281, 348 | 1,151, 1,130 |
| No hint before the head is stored | 57 | 132 | 308, 348 | 1,178, 1,199 |

## What it showed

- **Shared packs stay.** One object per shard doubles the requests and buys no freshness that we can see.
- **100 ms stays.** 50 ms breaks the budget and 200 ms breaks the acknowledgment target.
- **One beat** takes 9 ms off the median. A bulk that touches three writers waits for one cut and not for the last of three. It uses the wall clock, but only for speed.
- **The early hint** is worth about 30 ms of median freshness (631 and 662 ms without it, 601 to 625 with it), for no request.
- **Hedging made no difference that these runs can see**, which we had not expected. We kept it because a bulk at full scale waits for up to 20 writers and not three, and it costs 1.5 requests/s. That is reasoning, not a measurement.

Our wrong guess was that the store's tail sets the acknowledgment p99. Halving the interval took 30 ms off the median and only about 25 off the p99, and hedging took nothing. We think that the tail is seller feeds: 500 operations for one shard take over 100 ms to index, and other bulks queue behind them. Indexing after the log append would hide that, but a document that Lucene then refused would already be acknowledged, so we did not build it.

That was a wrong guess too: [most of the wait was for flushes](acknowledgment-tail.md), and a hedge could make a write slower.
