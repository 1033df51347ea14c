# Choosing a copy by load

## The problem

On 300 machines half of the whole-catalog searches were refused. A gatherer guessed at each node's load from its own calls, which came two seconds apart, and
each fault that we had met had added a rule. Those rules had thirty constants, and a cost with no unit.

## A simulator first

`sim.load` runs the production gatherer and planner on hosts with two cores, shared by priority. Hosts differ by a factor of two, the largest group is 30% over the
mean, and each message costs both ends 0.15 ms. Costs came from the release's profiles. It predicted 1.03 cores a node at 12 nodes before we ran that, and machines gave 0.97.

With the old rules (`40e1c404`) it shows the old misses, and that they grow with the cluster. Seed 1:

| Nodes | Whole-catalog p99, ms | Answered | The same on machines |
|---|---|---|---|
| 12 | 205 | 100% | 145 ms, 100% |
| 48 | 451 | 94% | Not run with all 400 a second |
| 300 | 672 | 90% | 2,392 ms, 51% |

So uneven groups and unequal hosts are enough to cause them, and the network is not needed. It may explain the rest: a message costs the same at any size here.
The simulator also misses a routed p99 by half, since its pauses are too rare, and it has no merges and no cold code.

## The design

A node measures the expected wait in each of its queues, and quotes it with each reply. That is still seconds old when it is used, and hundreds of gatherers hold the
same figure. So there are three steps, with one formula, *twice the other plus 10 ms*:

1. Gatherers draw lots, weighted by the inverse of the wait. The lot is a hash of the search and the node, which gives calls in common and warm caches with no further rule.
2. The call says how long it would wait elsewhere, and a node that knows it would take much longer declines. That costs a round trip and no work.
3. A call that takes much longer than its siblings is hedged, to a replica that can start at once.

The primary's copy takes what all replicas decline. It had starved writers before, because gatherers could not see a writer's state. Now the writer quotes the wait that it would
have on half its processors, and so limits itself.

## Each part's gain

48 nodes, the mean of three seeds, whole-catalog searches. Each row below the second lacks one part.

| | Steady p99, ms | With a replica paused: p99 | Answered | With a zone lost: answered |
|---|---|---|---|---|
| The old rules | 214, and 0.5% refused | 425 | 90.5% | 31% |
| All of it, with [balancing](balancing.md) | 66 | 101 | 100% | 41% |
| No balancing | 110 | 239 | 100% | 32% |
| No primary in reserve | 67 | 561 | 97.7% | 14% |
| No declines | 78 | 548 | 99.7% | 43% |
| No hedges | 77 | 317 | 100% | 27% |

At 300 nodes the steady p99 fell from 672 ms to 123 with the new rules, and to 105 with balancing, all answered. The busiest node went from 1.81 cores to 1.65 and 1.36.

On 12 machines, one run of each in turn, for 30 s after 160 s of load on restarted nodes, one of them on a slow host:

| | Routed p99, ms | Whole-catalog p50 and p99, ms | Answered |
|---|---|---|---|
| `40e1c404` | 92 | 84 and 528 | 93.4% |
| `d2e14922` | 51 | 27 and 197 | 100% |

## What went wrong on the way

- **Our first version was worse than the old rules**: 96% answered against 99.5%, without the primary. Its hedges went to the busiest groups, where calls are late, and added to their load. With none at all it did
  better. A hedge now names the longest wait of 10 ms, and is dropped if it is declined.
- Weights by the square or the cube of the wait, as in C3, gave p99s of 89 ms against 84. With declines, the lots need not be sharp.
- A second thread for costly searches raised the routed p99 from 12 to 79 ms.
- A 429 at first raised a node's expected wait. That sent a general overload to the writers, and a test caught it. A busy node declines before it refuses, so nothing replaced it.
- A node that took over any shard turned searches away for 2 s. On machines where indices were made twice a second, the writers never stood in. It now applies only to a node that was no writer.

## Rules that are gone

| Rule | Now |
|---|---|
| Latency times calls under way, with jitter; a hash for wide searches; joining a node that is already called | The lots |
| A memory of stragglers, from 10 to 80 s | Quotes. A node that loses to its hedge is taken to have that wait |
| A local queue of over 10 ms passes searches on | A decline, as for any node |
| Three ways to use a primary, by the number of missing replicas, and not if it had been late | It takes what replicas decline |
| Three thresholds for a late call, and two for pings | One each. Each further ping comes twice as late |
| Wide searches always retry after a 429 | One budget, from which a search may borrow as many calls as it has |

Kept: a copy that refused is asked last for 500 ms, and a search with aggregations gives a node six shards at most. We did not measure those two again.

## Ways to gather

With 400 whole-catalog searches a second, a node's calls do not grow with the cluster: it gathers fewer searches, each with more calls. Its peers do. Simulated:

| Nodes | Peers called | Queries a second | Fetches | Pings | Messages sent |
|---|---|---|---|---|---|
| 12 | 10 | 105 | 0 | 2.9 | 216 |
| 48 | 38 | 104 | 79 | 1.3 | 370 |
| 300 | 224 | 117 | 13 | 0.7 | 262 |

The old rules sent 11 pings a second at 300. Fetches peaked in between, where each of a node's eight searches a second fetched from up to ten nodes. With 10 to 13 calls, each now brings
its best three hits, which leaves a second round for one search in ten. With 75 calls that would read 225 documents for a page, so there it does not. Its gain alone is unmeasured.

`8377ad2c` has two other ways, in the simulator only. All three leave out the fetches here. 300 nodes:

| | Peers called | Messages sent a second | p50 and p99, ms | Busiest node, cores |
|---|---|---|---|---|
| **Directly** | 224 | 232 | 37 and 83 | 1.36 |
| In two levels, through one node in each of nine sections | 34 | 237 | 32 and 79 | 1.44 |
| Through 15 hubs, which hold a peer's calls for 10 ms to send them together | 13 | 213 | 54 and 143 | 1.52 |

Calls hardly ever meet: even a hub calls a node only nine times a second. Two levels are as quick as one, since the relays' quotes are fresher, and they leave a node a sixth of its peers. But they save no message,
and a relay is one more node whose pause holds a search up, which this did not model. So we kept the direct way. Two levels are the thing to build if a connection itself proves dear on 300 machines.

What a connection does cost is its handshake: 1.4 ms at the caller when warm, which a new controller pays 299 times. A further connection to a node now resumes the session of an earlier one, for 0.2 to 0.5 ms.
And a working controller now stays in office when the coordinator returns, where the first node to register used to take its place.

At 1,000 nodes and 4,000 shards, with 133 whole-catalog searches a second so that a node has the same work, all were answered, with a p99 of 346 ms. One thread searches a call's 16 shards. With all 400, two cores would be far too few.
