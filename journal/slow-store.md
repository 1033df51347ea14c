# A store that is slow and not down

## The problem

An urgent request was abandoned after one second, and each request began again with that patience. With 750 ms added to the store, a write took 0.85 s. With 1,050 ms it took 5.6 s, and a sixth were never acknowledged. Each conditional PUT was abandoned, sent again, refused because the first had landed, and then read back in two more tries. Nobody took over, since that needed 3 s without any answer. So a node did better with 2,500 ms added than with 1,050.

## Patience

| Option | Why not, or why |
|---|---|
| A larger constant | It moves the cliff, and every lost request then waits that long |
| Learn from timeouts too, as TCP backs off | A store that has stopped answering would earn ever more patience, just when the node should be found out |
| **Five times the median of the last five answers, and at least a second** | Chosen, for reads and writes apart. It adapts within three answers |
| **Let the overdue try run beside the next** | Chosen too. Without it no answer ever comes in time to learn from, and the first requests pay twice. Downloads and large uploads are still cancelled |

## Whose fault it is

| Option | Why not, or why |
|---|---|
| Each node reports its latency, and the controller compares | Replicas write nothing, so in a cluster of one group there is no other writer to compare with. A node that has handed over looks well at once |
| Count it as failing, and fail over | It needs no new state, and takes under a second. But the writes under way at a sealed writer have an unknown outcome, and a slow writer has seconds of them |
| **Time a small write here and on a peer. After five losses by a factor of three, report slowness, which leads to a planned hand-over** | Chosen. It reuses the trials for failing writes, costs nothing until the median passes 200 ms, and goes on until the node is fast again |

A trial's write is small and is timed where it ends, so a writer that is merely busy with a load does not lose.

## Figures

Two nodes, one shard, 300 writes in 30 s, on a busy machine. Each is one run, with latency added from the first write on. "Patience alone" is a build in which the controller did not yet hear of the slowness.

| Added, to whom | Build | Acknowledged | Median | Slowest |
|---|---|---|---|---|
| 1,050 ms, all nodes | Before | 247 | 5.59 s | 7.6 s |
| | Patience alone | 300 | 1.17 s | 1.6 s |
| 2,500 ms, all nodes | Before | 107 | 16.2 s | 21.5 s |
| | Patience alone | 300 | 3.00 s | 4.4 s |
| 300 ms, the writer | Before | 300 | 0.35 s | 0.5 s |
| | With the hand-over | 300 | 0.09 s | 2.2 s |
| 1,050 ms, the writer | Before | 249 | 5.55 s | 7.7 s |
| | Patience alone | 300 | 1.18 s | 1.5 s |
| | With the hand-over | 300 | 0.10 s | 5.6 s |
| 2,500 ms, the writer | Before, which failed over | 300 | 0.11 s | 4.2 s |
| | Patience alone | 300 | 2.87 s | 4.3 s |
| | With the hand-over | 300 | 0.13 s | **11.6 s** |

**What it costs.** A hand-over is about five requests in a row on the slow node, and writes wait for them. At 2,500 ms that is longer than the old failover was. In return no write has an unknown outcome, unless the release takes over 10 s.

## Wrong guesses

- The planner's test and the simulator's both passed, and real nodes never handed over. A node's problems were left out of what it tells the controller, which neither test goes through. `SlowAndLostStoreIT` does.
- I expected no write to take longer than the store once the first try stayed alive. A second try can overtake the first, which is then refused and waits for the second's answer. That ends once patience is learnt.

## Not done

The throttles for a store that refuses requests are as they were: `Pressure`, four `Pace`s, `GivingWay` and `UrgentLines`. One adaptive rate with a weighted queue was not tried.
