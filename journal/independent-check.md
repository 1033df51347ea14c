# An independent check of 0.4.0

The project's own checks were written beside the code, so they can share its blind spots. This one was made without writing any of the product.
It used real processes and only what a client or an operator can reach. It went first for features in combination, which had each been tried alone.

No acknowledged write was lost or doubled. One cause of wrong answers was found and mended. [What was not tried](#not-tried) is at the end.

## The promises

| From | Promise | How it was judged |
|---|---|---|
| The brief | An acknowledged write is saved | Every source and version is compared at the end, and again after all disks are wiped |
| | A search sees one checkpoint, and a copy never goes backward | Hits, totals, order and facets equal a model's at the answer's sequence numbers |
| | A copy refuses once it is 10 s behind | No answer is older than it says, by what other copies had shown |
| | Healthy replicas stay within 3 s | Not judged here: a fault was nearly always under way |
| | A deposed primary changes nothing | A sequence number is used once, and each version is the last plus one |
| | The bucket keeps what copies use | Cleanup runs with a grace of 5 s, and then `sluice verify` |
| Documents | A refused write is not applied, and one in doubt at most once | A key in doubt is left alone until its fate shows |
| | Gets, conditions, tokens and refreshes see earlier writes | Each is compared with the acknowledgments before it |
| Scripts and offers | A script runs once. A change in place answers as an indexed one does | The model computes each result. Racing buyers each add another power of four |
| Jobs | Each match is written and counted once. A switch stops a job | All matches are read back after each job, from the old index and the new |
| Rebuilds | The switch fails no write, and keeps versions, routing keys and delete markers | Clients know only the alias, while the shards, order, number types and vector space change |
| Rewinds | An instant has the writes acknowledged before it, and none sent after | Every document is compared, and each shard must be a prefix of its writes |
| Clones, splits, shrinks, scheduled snapshots | Each has every write from before it began | The same comparison, and searches of the result |
| Vectors | Scores are exact, hits are live and pass the filter, and a shard finds `k` | Brute force, also for vectors in nested offers |
| Hybrid search | All queries see one checkpoint, and scores follow the formulas | `min_max` and `rrf` are worked out again |
| Staleness | Only `max_staleness` or the operator's default gives an older view | Searches during outages of the store |
| The cluster | It needs no coordinator, is green within 90 s of a fault, and no node ends by itself | Faults also aim at the controller. One of four nodes is search-only |
| Upgrades | A roll fails no request. An earlier release's bucket opens whole | A roll up, down and up again. An index of b2c1feba is cloned, split, rewound and rebuilt |
| Limits, commands, security, mappings | As the manual says | Only by the [old cases](#the-old-cases) |

## Method

In the main run, six writers and three searchers use one alias, with a few hot keys and searches. Each listing has text, a vector and nested offers.
Meanwhile the index is rebuilt and switched again and again, jobs run through the alias, fields are added, and rewinds, clones and resizes are made of the present index and the last.

Nodes are killed, stopped, paused, cut off from each other or from the store, and restarted with their own, an old or an empty disk, also all at once.
The store is killed, throttled or unreachable, or it loses replies, lands writes late and flips bits. A second program judges the record afterwards, by 38 rules.

To show that the rules can fail, a record was spoiled with older checkpoints, wrong scores, doubled scripts and the like. All 38 rules then failed. The side checks, but for those of the roll and of frames, were given a wrong model, and noticed.
No bug was planted in the product itself. One rule was wrong at first: it took an empty shard to have sequence number 0, and blamed a snapshot.

## Runs

All shared four cores of a busy machine, so they say nothing of speed.

| Commit | Faults | Requests | Writes acknowledged | Written by jobs | Switches | Violations |
|---|---|---|---|---|---|---|
| c3482065 | 2 | 999 | 11,197 | 3,800 | 2 | Only by the wrong rule |
| c3482065 | 20 | 11,205 | 56,941 | 24,766 | 12 | None |
| eac8d398, with each fault aimed at a switch | 15 | 8,970 | 45,099 | 22,100 | 15 | None |
| 540ad207, after the last change to a node | 11 | 8,456 | 66,591 | 18,500 | 8 | None |

One more run was cut off by the checker's own time limit, and its record was lost unjudged.

| Side check | Commit | Size | Result |
|---|---|---|---|
| Offers and racing scripts under 10 faults | 30fbde12 | 180,000 listings, 2,795 searches, 4,472 sales | All right |
| A roll through two feature levels, during rebuilds | 30fbde12 | 14 restarts, 4,364 ordinary requests and bulk items | None failed. On starved cores 20 of 1,757 writes waited over 1.5 s. `verify` was run at the wrong level, and checked nothing |
| A load through [drafts](drafts.md), beside c3482065, with bad documents and a kill | eac8d398, 30fbde12 | 320,000 writes, 1,100 searches | The same answers and scores |
| Bodies that share a [frame](frames.md), beside c3482065 | f8b445a2 | 624, of which 223 get a 400 | The same answers |
| Repeated searches of 3.6M changing listings, with a merge and a kill | f8b445a2, 540ad207 | 4,350 searches | All right. Only the second run's shard chose an order |

## What was found

**A rebuild forgot fields.** One that only changed the number of shards lost the fields that the source gained meanwhile, or all of the source's own if a template had a mapping.
They were then guessed, so after a switch that answered 200, a price of 1.5 was not above 1.2, and `nested` and `knn` queries got a 400. It is mended in b6d567c2, and ten more cases held after that.
The runs under faults could not show it, since they gave each target a whole mapping. It took a short script with no fault at all.

Three lesser things were mended with it: a snapshot took a half-built target, a job on a pattern that matched a target got a 500, and a rebuild of a closed index did not say why it waited. These remain:

- In an outage of the store, `more_like_this` of a missing document gets a 503 despite `max_staleness`.
- A switch cuts a job short, as documented. Nothing then finishes just the rest of it.
- A switch lifts a write block that was put on the source during the rebuild.
- A target's history begins about 0.7 s after the switch has answered.
- A hybrid query's `filter` only thins out a `knn` query that is inside `nested`.
- On starved cores a node stepped aside for 100 s, which held up a roll. Its message gave a round trip that was quicker than the others'.

## The old cases

107 scripts from earlier reviews each show one bug. On c3482065, 94 passed as written.

| Failed | At fault | Why |
|---|---|---|
| 7 | The scripts | They start or stop the coordinator, which is gone. All pass when ported |
| 1 | Both | It needs the coordinator too. Ported, it shows the known issue that a node starts beside running nodes of 0.1.0 |
| 1 | The product | The known issue of MinIO's lock: a failover took 33 s |
| 1 | The script | It wants no 409 from a `_delete_by_query` that has deleted something. The manual now allows that |
| 1 | The script | It must close an index before half of a deletion is done, which now takes about a second. A port that needs no such race found nothing deleted after the acknowledgment |
| 2 | Probably the machine | They missed their time limits beside two other clusters, and passed alone on 30fbde12 |

## Tests that were changed

The changes to existing tests from c3482065 to 540ad207 were read. Two tests, which had failed by chance, became easier in bad3137a, while the product's check of a store became stricter.
`MinioPoolsIT` waits 5 minutes for red health, where it waited 90 s. The racy store of `UnfitStoreTest` has 450 ms of latency, so that test no longer shows that a start catches a narrow race. No other test became weaker.
Both got their earlier limits back in c5b6daf1, so both can again fail by chance, rarely.

## Not tried

- Faults on a store other than the project's own, on several machines, with TLS, with full disks or with clocks that jump.
- Shards of over 3.6M listings, or of over 10,000 with vectors. Recall at that size says nothing of large ones.
- A wave of large merges, a replica 200 checkpoints behind, and overload.
- Faults while nodes warm up: the slow start was off, to spare the cores.
- A roll between two real releases. The second feature level was a test's.
