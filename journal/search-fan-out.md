# Gathering a search

## The problem

At full size two thirds of all shard searches come from the 0.5% of searches that cover the whole catalog. The rest must
answer within 25 ms while nodes pause, and no answer may be over 10 s old when it leaves. The choices below were reasoned from those
figures. Only those with numbers beside them were measured.

## One call and one collector for each node

A writer's shards have the same replicas, so choosing for each shard a node that the search already calls turns 400 calls into
about 75. On that node, the shards of an index feed one Lucene collector, through a `MultiReader` that only renumbers their
documents. Each shard still scores with its own statistics, but skips what cannot beat the hits before it, and the count limit of
10,000 is reached once and not once for each shard. A collector for each shard with a shared minimum score would have done this for
scores, and not for sorts by field.

The cost is that an answer mixes its shards. If one of them turns out too old, the whole answer is dropped and the others are asked
again.

The random test found a bug here on its first run. Lucene's counting collector asks the weight about the segment that it is handed,
and it was handed the renumbered one. Counts now scan each shard's own segments.

## Fetching without a context for each search

| Option | Messages for 75 nodes | Documents read for a page of 10 |
|---|---|---|
| Fetch with the query | 75 | 750 |
| A context for each search, freed afterwards | 75, up to 10 fetches, 65 or more to free | 10 |
| **A hold for each checkpoint** | 75, up to 10 fetches | 10 |

A node keeps a checkpoint open for 3 s after the last search that may come back to it, and the fetch names the checkpoint. All searches
share that hold, so nothing has to be freed. If the hold has gone, or the node has, the search starts again and fetches with the
query. A search that would waste no more than 30 reads does that from the start, and so does any that one node answers.

## Carrying the age of a proof

The first plan was to add the whole call's duration to the age that the node reported. That counts the search twice: a 5 s search
on a proof 1 s old would look 11 s old. So the node reports the age less the time that the call spent with it, and the gatherer
adds the time since it sent the call. It checks on arrival, where another copy can still be tried, and the HTTP server checks again
just before it writes.

## When the last check fails

That last check could only refuse. A recorder saw 2 of 80,000 whole-catalog searches get a 503 from it while other replicas served, and a workload
made for it got 11 of 8,285. The same recorder found searches that raced the deletion of an index: they waited 2 s for a copy and got a 503, and some
through an alias or a wildcard got a 404 for an index that the client had never named.

| Option | Verdict |
|---|---|
| Stop using a copy some time before its limit | No margin covers a pause, and a small `max_staleness` would have nothing left |
| One more round inside the gatherer | We had that. It ends before the answer is rendered, and it cannot look up an alias again |
| The HTTP server runs the handler again | Least code, but it restarts the timeout, repeats a whole `_msearch` for one item, and leaks the first scroll |
| **The last check hands back a replacement** | Chosen. The search starts again from its index names, with the time that it has left |

One mechanism then served both faults, and the gatherer's own round for an aged answer was removed. An `_msearch` used to fail whole if one item
aged at the last instant. Now that item alone is made again.

## Telling a paused node from a long search

Silence on a call proves nothing, since a facet over a large shard is silent too. A call that is 20 ms late therefore sets off a
ping, which the network thread answers. A node that owes one for 250 ms loses its calls to other copies, outside the 5% budget for
hedges. Retries after a 429 come out of that budget, so overload grows by 5% at most: the test sends 1,000 searches to busy replicas
and allows 1,110 calls.

## Shedding

Refusing whenever the queue is 25 ms long would turn each collector pause into failed searches. The queue may stand for a second
first. It then keeps shedding until a second has passed with no refusal, or each emptying of the queue would buy another second of
backlog. In a simulated threefold overload the worker stays over 97% busy and no task waits 100 ms after the first five seconds.

Delay alone misjudges a node that is cold or shares its cores. The demo on two busy cores had 29% of its searches refused, when only eight
could always wait. Letting 64 cheap searches wait for each thread, and shedding in a network thread only when a round brings 32, brought that
to 2% (one run of each). We did not repeat the overload runs with these floors.

A search that runs past 25 ms lets another thread take its turn. The first version resized the thread pool for that. On a machine
short of CPU many searches pass 25 ms, and each of them then started one thread and ended another: no search thread's CPU time
showed in a 15 s sample. A fixed pool with a semaphore replaced it. That woke threads in turn, and twice for
some searches, so the lane now counts turns under its queue's own lock and wakes the thread that slept last.
