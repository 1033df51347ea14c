# The HTTP layer

## The problem

Every search and write passes through it, so it has to be cheap. It is also the only place that can hold two rules for all
endpoints at once: nothing in a request is ignored, and no mix of requests exhausts the heap.

## Routes are data

A route declares its role, its parameters and whether it takes a body, and the server checks those before any handler runs.
OpenSearch instead notes which parameters a handler has read and complains afterwards. With declarations, a refused request has
done nothing, and the role check cannot be forgotten.

Paths are matched by a small tree of our own on Vert.x core. An id may hold `%2F` or be `..`, so a path is split before it is
decoded and is never normalised. We did not try the Vert.x Web router.

Measured with `wrk`, 32 connections, a 400-byte body and a fixed 3 KB answer, on two event loops. The machine was busy (load 38 on
32 cores), and each figure is one 5 s run.

| Server | Requests a second | CPU for each |
|---|---|---|
| Bare Vert.x, no routing or checks | 57,700 | 15 µs |
| Ours | 64,900 | 22 µs |
| Ours, with TLS and a password | 61,800 | 35 µs |

The rates say only that the single client thread was the limit. The CPU column is the result.

## The body budget

Bodies share a tenth of the heap from their first byte to their answer. Three choices shaped it:

- **Bytes are charged as they arrive.** Reserving the whole `Content-Length` at once would let one slow client hold everything.
  The price showed under test: 12 clients sending 8 MB bulks to a 16 MB budget crowded each other out with partial uploads. So a
  declared length that does not fit now is refused at once, still without reserving it.
- **Bodies that become trees count eightfold.** By estimate, `[{},{},…]` takes about 27 times its size as a Jackson tree.
- **Small bodies have a reserve**, so a flood of bulks does not refuse searches.

With a 160 MB heap, 12 clients each sent, for 5 s at a time: 400 MB gzip bombs, 40 MB bodies, 8 MB bulks, 350,000-line bulks,
100,000 nested brackets, and arrays of up to 2.5 million empty objects as a search, a mapping and an update. The node stayed up,
and all 299 small searches sent meanwhile were answered with a 200.

Only reads are cancelled when the client leaves. Cancelling a write would free its share while its body was still in use.

## Passwords

A slow hash on every request would cost far more than a search, so the verdict on each distinct `Authorization` header is cached,
wrong ones included. Hashing has one thread and a queue of 16, which bounds what a guesser can spend.

Processes prove themselves with one shared certificate from an authority whose key is thrown away. We first planned a separate
cluster secret too, but mutual TLS left it nothing to protect. A certificate for each node would allow revoking one, at the price
of keeping a signing key; every node holds the store's keys anyway, so a leak from any of them is a leak of the cluster.

## Health asks the nodes

Health could have been read from the controller's layout, which is free. But the layout cannot know that a copy refuses
searches right now, and it stands still while the coordinator is down. So each call asks every node, and a wait asks less often
the longer it lasts.

## What OpenSearch's suite found

The first run of a 307-case selection passed 236. Failures came in clumps, from one line in a file's setup: an `ip` field kept
25 cases of the `terms` aggregation from running, and a closed index 10 others. We had planned neither. Both were small, and
closing gave a way to change synonyms without a reindex. With the `ip` type in, the wider suite exposed one wrong answer:
`date_range` read a numeric bound as milliseconds even in an `epoch_second` field.

Release 0.1.0 stood here:

| Cases | Passed | Need something unsupported, or differ | Left out by the suite itself |
|---|---|---|---|
| The 307 that CI runs, from release 3.8.0 | 280 | 22, all in the skip list | 5 |
| The 311 on what a catalog cannot do without: documents, indices, aliases, health, basic search and facets | 290 | 17 | 4 |
| 591: those 311, and the ones on `_mget`, `_msearch`, scrolls, `_cat`, settings, `_analyze`, `collapse`, `exists` and more | 509 | 62 | 20 |

The last two rows are from the suite's development branch, and the skip list does not cover them. Most of their misses need `profile`,
`inner_hits`, hidden indices, `ip_range`, `date_nanos` or options of `_analyze`. The rest of the suite is mostly about features that Sluice
lacks.

Since then one more of the 307 has joined the skip list. It expects a sum of longs to wrap around, which Sluice refuses.
