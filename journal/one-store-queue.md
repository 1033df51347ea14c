# One rate and one queue for the store

## The question

Six classes restrain a node's traffic to the store, and each was added for one failure. Would one rate and one weighted queue do as well?

They do not all restrain the same thing:

| Class | What is scarce | Could a rate replace it? |
|---|---|---|
| `RequestBudget` | The node's share of the cap | Yes |
| `Pressure` | A cap that nobody configured. It slows merges, and then the log | Yes |
| `Pace` | The same, when retries would multiply the load | Yes |
| `GivingWay` | The same, when a writer starves its followers' proofs | Yes |
| `UrgentLines` | The node's own connections and cores. The store refuses nothing | No |
| `DownloadBrake` | Cores and disk, by the byte, on the threads that download | No |

## What we built

[The patch](patches/one-store-queue.patch), against `b219a9db`, replaces the first four with `SendRate` and a weighted queue. Each burst of 503s cuts the rate, and it grows back
with time. Proofs, writes, downloads, loads, merges and cleanup get turns by weight. Urgent requests may overdraw, and wait only while the store keeps refusing. The log's interval follows from the rate.

## Measured

`ThrottleReport`, in the patch, runs the simulator of requests on six seeds. Each cell is the mean and the worst. A refusal is one sample of a replica that refused searches. The nodes need 4.5 requests a second each.

| | Today | The queue, as first built | Growing as urgent requests wait | The best of seven settings |
|---|---|---|---|---|
| A merge wave at 55% of the cap: freshness p99, s | 1.13; 1.15 | 1.33; 1.70 | 1.33; 1.51 | 1.17; 1.21 |
| Its length, s | 430; 484 | 257; 266 | 259; 266 | **269; 306** |
| Its longest gap in writes, s | 0.6; 1.0 | 0.8; 1.2 | 0.6; 1.1 | 1.5; 3.0 |
| A kill among 12 nodes at a cap of 45: gap in writes, s | **2.0; 3.2** | 10.2; 14.7 | 7.5; 9.0 | 4.4; 6.8 |
| At a cap of 27 | **5.0; 7.0** | 14.7; 19.9 | 17.6; 18.8 | 7.2; 8.7 |
| Among 4 nodes at a cap of 9 | **6.9; 9.2** | 17.4; 19.9 | 11.8; 16.2 | 11.4; 14.7 |
| Refusals in those three, the means added | 0 | 291 | 173 | 0 |
| 4 nodes at a cap of 4.5: writes refused | **16; 61** | 197; 576 | 195; 450 | 150; 666 |
| The load that they offer, in caps | 2.7; 2.8 | 2.1; 2.1 | 2.2; 2.3 | 3.5; 3.7 |

"The best" is the only setting under which no replica refused. One with a higher floor failed over as quickly as today at a cap of 27. It offered up to 3.5 times a cap of 9, and replicas refused there.

## Why it loses

**One rate has one memory, and the node needs three.** A successor has been a follower, and has learnt a rate of about one request a second. Its takeover needs twenty at once, so the rate must grow within a
second, as `Pace` lets it. But the other writers' logs must stay slow meanwhile, or they take that room back, and `Pressure` holds them for half a minute. Merges must stay slow for minutes. Each setting that
suited one of these spoilt another. We had guessed that weights would settle it, but they only order one node's requests, and the contest is between nodes.

So the four stay. The queue did show that today's wave under throttling is 60% longer than it need be, for 0.04 s of freshness. It ends within half of its target, so we left that.

A controller that told all writers to slow their logs during a takeover might let one rate do. We did not build that.
