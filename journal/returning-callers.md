# No beat for a client that is alone

## Problem

The log is cut every 100 ms. A client that waits for each answer always arrives just after a cut, so it got ten writes or gets a second, even from a store with no
latency. The floor is one request to the store, and for a write one round trip to the witnesses.

The beat is what keeps a writer at ten log objects a second. Those are three quarters of the bill, and most of the five requests a second that a node may make.

## Options

| | |
|---|---|
| Cut whenever no slot is on its way | Steady traffic then makes a slot for each round trip: about 25 a second on the standard store, and hundreds on a fast one. Not built |
| Cut at once if nobody came while the last slot was on its way | Two clients, or one bulk for two shards, push each other onto the beat. Not built |
| Cut once as many calls have come as in the last round | Built |

A *round* is all the calls between two moments at which the log is idle. Clients that wait for their answers come back together, so the count is reached within a
millisecond or two, whether they are one or sixteen. Traffic that comes regardless seldom leaves the log idle, and its rounds are then too long to come again within a beat.
We take the shorter of the last two rounds, so that one passer-by costs a lone client one beat and not two.

In the simulator (`EarlySlotsTest`), with the standard store and requests to spare:

| Writes a second, at random | Slots a second before | After |
|---|---|---|
| 5 | 4.5 | 4.7 |
| 17 | 9.0 | 10.2 |
| 50 | 10.0 | 10.1 |
| 280 | 9.9 | 9.9 |

Under a cap as tight as 3,000 requests for 300 nodes, a writer's share is about 21, and no slot leaves early at all.

## Measured

One node, the store and one client shared three cores of a busy machine. Each cell has three alternated rounds of
`bench/feeds --size quick -- --parts pages --short 20000`. The ratio is to the p50 of a bare request to the same store in that round.

| p50 | Before, ms | After, ms | After, over one request |
|---|---|---|---|
| A write, standard store | 93, 100, 93 | 44, 41, 43 | 1.20, 1.41, 1.21 |
| A get, standard store | 102, 97, 100 | 29, 28, 27 | 1.23, 1.28, 1.15 |
| A write, store with no latency | 100, 100, 99 | 14.4, 11.2, 11.5 | 3.3, 3.8, 1.6 |
| A get, store with no latency | 100, 100, 100 | 6.3, 3.4, 4.6 | 22, 16, 17 |

With no latency the goal of 1.5 is missed. What is left is CPU, 11 to 16 ms a write and 4 to 7 ms a get, in a JVM that has run these paths a few hundred times.
OpenSearch, with a local translog, took 6 to 7 ms for the write and 0.4 to 1.0 ms for the get.

### The floor

`bench/lone-client.py` runs laps of 1,000 writes and gets. These are its medians in ms, in one run on three cores of a very busy machine.

| | First lap | Third lap | A bare request to the store, third lap |
|---|---|---|---|
| A write | 13.9 | 6.2 | 3.1 |
| A get | 5.7 | 3.3 | 0.3 |

So half of the first figures is a cold JVM, and a warm write takes twice the store's own time. A get with `realtime=false`, which asks no store, took 0.65 ms.
A request costs the node about 1.5 ms of CPU, of which the S3 client has 28% and the compiler still 20%. The rest of a get's time is waiting. We suspected the least gap between slots, but a store with no cap gave the same 3.2 ms. That leaves the hand-offs between threads, which we could not time on that machine.
Nothing was changed. Beside a real store's 20 to 30 ms, these 3 ms are a tenth.

## The bill

A client that never pauses would store about 25 slots a second on the standard store, which is $325 a month at S3's prices in place of $130. So every slot draws on an
allowance that fills at the beat's own rate, and only a slot that the allowance covers may leave early. It holds three hours, or 108,000 slots, and a process starts with it full. These figures are computed.

| A shop | Log objects before | After |
|---|---|---|
| 1,000 single writes a day, one after another | 1,000 a day | The same, in less than half the time |
| An ordered feed of 100,000 each night | 100,000 a day, over 2.8 hours | The same, over about 1.1 hours |
| Writes at all times | $130 a month | $130, and at most 54 cents more for each start of a writer's process |

A get stores nothing, and its read of the head is charged at 0.08 of a slot. `--log-rps` changes the rate.

## What it costs elsewhere

A takeover reads every unpublished slot, and a fast client makes hundreds a second. With `refresh_interval: -1` they would have reached the limit of 2,000 in seconds. So a shard that holds 500 back
publishes early, as one does that holds half of the log's bytes. No slot leaves early for its callers once 1,000 are unpublished.

When a slot is cut is no part of the protocol's safety, so the models did not change.
