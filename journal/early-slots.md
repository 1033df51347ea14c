# Log slots that leave ahead of the beat

## Problem

The target for short listings is 1.5 times OpenSearch's rate. On 8 cores we had 46,300 a second against its 65,900, with half the cores idle.
The loader keeps twelve bulks of 1,000 in flight, and sends the next only when one is acknowledged.

## The roofline

The target is then 99,000 a second. That allows a bulk 121 ms for its whole round, and a listing 81 µs of CPU if no core is ever idle. They took about 260 ms and 98 µs, so both had to fall.

We drew latencies for twelve such senders against the standard store, with slots confirmed in order and at most eight in flight. A bulk spent 30 or 50 ms outside the log.

| Slots at least this far apart | Thousands of listings a second | Slots a second |
|---|---|---|
| The beat of 100 ms | 58; 57 | 5; 6 |
| 33 ms | 75; 70 | 18; 17 |
| 20 ms | 83; 86 | 21; 32 |
| 10 ms | 107; 97 | 44; 54 |
| 5 ms | 115; 100 | 70; 74 |

So with this client the store alone allows little more than the target. We had guessed that 20 ms would be as good as 10, since a slot also waits for all before it. But bulks that share a slot return together, and stay a convoy.

## Change

A slot leaves early if a [busy shard](busy-shards.md) has brought it to 48 to 96 KB. Such slots may use a quarter of the node's share of requests, so a share of 40 or less gets none, and none leaves while the store refuses requests.
A writer with no busy shard cuts as before. The price is more requests during a load, and a delete for each.

When a slot is cut is no part of the protocol's safety, and the limit of eight in flight stands. So the Promela models did not change. The simulator runs 100 more schedules with an ample share.

## Measured

`bench/search-box --rounds 0 --node-cores 8-11 ... -- --items 2000000 --shards 2 --merge-wait 1s --seed N`, in turn, on a shared machine. Sluice's store ran on its node's four cores, and took about a third of one.
The CPU leaves out the merge that follows a Sluice load.

| Listings a second; µs each | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `f8b445a2a`, with [drafts](drafts.md) too | 35,019; 94 | 36,236; 91 | 33,016; 96 |
| OpenSearch 3.5 | 23,270; 169 | 28,095; 139 | 27,859; 142 |
| `c3482065`, before | 25,898; 109 | 23,292; 132 | 12,334; 194, while the host took 231 s of CPU away |
| Ours over OpenSearch's | 1.50 | 1.29 | 1.19 |

**The target is missed.** OpenSearch's first run was slow for no reason that we know. Early slots alone, 10 ms apart, gave 26,143 a second in one run on a busier machine, and OpenSearch then had 29,860.
That is no gain that we can show. Four cores were nearly full before, and we did not time early slots alone on eight.

A fourth run of ours was to count the last merge. It had not loaded a million when we ended it after 150 s. The host was taking 38% of the CPU just afterwards, and we did not keep the logs.

On 8 cores of another machine, one load of 4M at about `c164a7e8c` with timers added ran at 58,800 a second for 97 µs. It began at 36,000 and reached 70,000 once the compiler was done. OpenSearch ran beside it and was cut off before it reported, so there is no ratio.

| A bulk's time in the node in that run | ms |
|---|---|
| Deciding a shard's half | 5.0 |
| Indexing it | 6.5 |
| Waiting for a flush | 0 |
| From the append until the log confirms it | 90 |
| The rest: HTTP, waiting for its turn, and for the slower half | 55 |
| In all | 157 |

## What to try next

- Two cores are still idle, while each shard's turns are 75% full. Deciding takes about as long on four threads as its CPU would on one. We suspect that flushes, which take 300 ms of each second, hold the same helper threads.
- The log takes 90 ms where the model has about 70. A slot is compressed before it is sent, and the store shared the node's cores.
- Publishing takes 590 ms, partly because a shard's flush is one request. No bulk waited for room in the log in that stretch, but by our estimate they would from about 100,000 a second.
