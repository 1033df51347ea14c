# Fewer steps in a takeover

## Problem

Writes resumed 1.4 to 1.7 s after a kill, and a planned move stalled them for up to 2.5 s on a large cluster. A bulk there touches 17 writers, so any one move shows in the p99 of all acknowledgments.

One kill's timeline had 110 ms until the verdict, 420 to 450 ms until the owner record was won, 100 ms to open and replay, and 250 ms or more to publish and acknowledge. Most of that is requests to the store, each waiting for the last, at about 25 ms for a read and 40 ms for a write.

## The requests in a row

| Failover, before | Now |
|---|---|
| Race a few PUTs, read the owner record, read the old head | All three at once. The layout names the old writer, and a wrong guess costs one more read |
| Seal the head, then look for the log's end | Both at once. The seal in the log still comes after the head's |
| Seal the log | The same |
| Raise the term | The same |
| Store a pack, then a head, then the waiting writes' slot, then read the head for the witnesses' token | The slot and its read go beside the pack and the head |

So a failover waits for six requests in place of eleven. A planned move waits for five in place of eight, since the successor also takes the release from the hint. `TakeoverStepsTest` counts both.

## Writes before the first checkpoint

A successor used to rely on this: a term that no head names has taken no writes. Now it may have logged some, but it has acknowledged none, so the successor still ignores that log. `model/takeover.pml` has the new order, and finds the lost write if an answer leaves before the head is stored.
A shard with a history waits as before, because its chapters are made from the log.

## What was not cut

- **The two seals stay in order.** The old writer trims its log until its head is sealed, so a seal sent earlier could land in a slot that was freed. The early reads count only if the sealed head has the same start.
- **The owner record follows the seals**, since it names the log's end.
- **Acknowledging before the first head** would save two more requests. A successor would then have to replay the logs of two terms, which needs a new owner record that older releases cannot read.

## Measured

`bench/write-gaps.py` gives the longest time between two acknowledgments. One round on three busy cores, in seconds:

| | Before | After |
|---|---|---|
| Kills | 1.59, 0.97, 1.78 | 1.05, 0.90, 0.74 |
| Moves | 1.01, 0.97, 0.85, 0.68, 0.65 | 1.01, 0.69, 0.54, 0.80, 0.59 |

Under a low cap on requests the simulator's gaps did not change, since the count of requests is the same. Over nine seeds they were 1.9 and 2.2 s at 45 requests a second, 4.9 and 4.8 s at 27, and 7.8 and 7.2 s at 9.
