# Mappings as immutable objects

## The problem

Three faults had one root: the catalog was a single JSON object that held the newest mapping of every index, and nothing else.

- **Replay used today's rules.** With `dynamic: false`, write `colour`, map it, and kill the primary: `colour:red` found a document that it did not find without the kill. The release refreshed an index before a change of rules, and refused to turn `coerce` off. Neither closes the gap between the refresh and the change.
- **Every change cost the whole catalog.** It was encoded, decoded as a check, and decoded again on every node, all while holding the fibers' one lock.
- **Changes took turns, a read and a write each.** One bulk with a new field for 300 indices outran its 10 s wait. Its items got a 429, and their changes, still queued, went on to land.

## Options for replay

| Option | Why not |
|---|---|
| Log the Lucene fields in place of the source | Several times the log's bytes, on the path of every acknowledgment |
| Put the mapping into the log at each change, and into each checkpoint | It needs no cleanup of its own, but leaves the catalog as large as it was |
| Store the old mapping under its version at the moment it is replaced | The key needs no tag, since that version has won. But the newest mapping stays in the catalog |
| **Store each version before the catalog names it, under its version and a random tag; records carry both** | Chosen. It costs 8 bytes a record, and cleanup has to think |

None but the last was built. Analysis was a second way in for today's rules: the index writer asked for the newest analyzer. Each text field now brings its own, and adds the gap between values at the end of its token stream, so the writer's analyzer has no say.

## Cleanup

An old version can go once every shard has published under a later one, because a shard's records never use an older version than its last checkpoint. A quiet shard would hold every version for ever, so it now publishes once after a change. That step must take a turn with the writes: a batch is parsed outside the lock, and could otherwise be logged under an older version than a checkpoint taken meanwhile.

An upload that the catalog does not name may be a lost race, or a change between its two writes. Time cannot tell them apart. Putting the catalog's version into the key would, but then each lost race uploads its whole batch again. So the catalog has a *fence*: cleanup raises it before it deletes, and an upload from before that must be made again. `model/definitions.pml` holds in 1.3M states, and fails without any one of its four rules.

## Figures

Three nodes with 1 GB heaps on 12 shared cores, the standard store, empty indices. One run each; the machine was far busier during the second column's (load average 80).

| | 0.1.0 | Now |
|---|---|---|
| One bulk brings a new field to 300 indices | 10.2 s; 184 items got a 429 and added their field | 1.2 s; all written |
| Creating 300 indices of 900 fields, four at a time | 184 s; two got a 503 | 34.5 s |
| The last 20 of those, each | 3.4 s | 0.29 s |
| Bytes to and from the store | 3,172 and 3,224 MB | 21 and 10 MB |
| Another index's writes meanwhile: p99, worst | 2.26 s, 2.86 s | 0.18 s, 0.32 s |

Storing waiting changes together explains the first row, and the small catalog the others. They were not measured apart. The catalog is still rewritten whole, at about 60 bytes an index.

## Mappings in the heap

A node keeps each mapping as text, and compiles it only when it writes to or searches the index. A compiled field still takes about 800 bytes, and with 700 indices of 900 fields, writing to each in turn ended a node with a 512 MB heap. A cache with a fixed share would recompile for most writes just past that share, with heap to spare, so compiled mappings are softly held. That cured the writes. One search of all 700 then ended the node, since it holds them all at once, and so did `GET /_mapping`, as trees. The first is now refused by its number of fields, and the second copies the text. Several searches at once, each of other wide indices, are still not counted together.

## A refused write changes nothing

A field must be in the catalog before its document is acknowledged, since shards have to agree on its type, and it cannot be taken back. Reserving fields invisibly and confirming them later would double the catalog's writes. So the rule is that a write is judged fully before its fields are stored, and never gets a 4xx afterwards. The members found:

| Way in | Now |
|---|---|
| The wait for the catalog ran out | 503, after the router's retries |
| The queue was full, or publishing stalled, at the second turn | The queue's limits apply once. Other refusals become retries |
| An earlier item of the bulk gave the field another type | Each source is parsed again inside the change, after those before it |
| An earlier item of the bulk made it a conflict, or left its `upsert` unused | The batch is rehearsed in order |
| Another request made it a conflict between its two turns | Its ids are reserved meanwhile |
| A failover came between them, and the next primary found a conflict | The router turns that into a 503, if an attempt went unanswered and the document had new fields |
| `_cluster/reroute` refused a move after starting others | They are one order, which is undone as a whole |
| It was a missing index's first write | It is tried against an empty mapping first |

We had judged the failover case too rare to matter. The simulator met it in 6 of its first 60 schedules.

## A creation on a stopping node

It waited up to 30 s for its shards, and the port gave it 10. We could not reproduce it with three nodes, in four stops; one node does it every time. Any request could end that way, so whatever is still running a second before the connections close gets a 503. Waits for health end at once, so a creation says that its index exists.

## Dead writers

Heads and seals stay for ever, and each new controller read every head to learn that nothing was left to do. A seal is shorter than any slot with a record, so the listing now tells that by itself: one request for 500 dead writers, in place of 501.

## Upgrades

A rolling upgrade from 0.1.0 would need this release to write version 1 until the last old node had gone, and so to keep every old writer alive. We chose to stop all nodes once. Every envelope is version 2, changed or not, so an old node that is still running can act on nothing that a new one wrote. Tried with the released program: a new node beside two old ones changed nothing; after both were killed with 6,000 unpublished updates and deletes, every document read the same; and an old node that was paused through the upgrade acknowledged no write and left a bucket that `verify` passed.
