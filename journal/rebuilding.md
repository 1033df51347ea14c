# Rebuilding a live index

## The problem

A new mapping or number of shards needed dual writes, one export file and a load. By arithmetic from a small trial, the export alone would take 14 days at 40 TB, and a restart of a writer ended it.
A partial update that went to both indices left `{"price": 9.5}` as a whole listing. `_reindex` misses later writes, and passes every document through one node.

## Where the changes come from

The plan was a checkpoint pinned in the bucket, and then the retained log. Reading the log's records changed that.

| Option | Verdict |
|---|---|
| A pinned checkpoint, then the log | Three quarters of the records are edits without their document, which the target cannot use if it has refused that document. Edits and deletes name no routing key, so they cannot be placed. A day of copying ends with a day of log, hot items and all. A successor must download the pinned files beside its own |
| Primaries write to both indices | Every write would wait for the slower of two shards, and a copy is still needed |
| **The primary's own index, in the order of sequence numbers** | Chosen. Each document has the number of its last write, so the index is a compacted log. All state is one number, which means the same in every term and after any merge. It needs no request to the store, and pins no file for over 30 s |

Only the first was thought through in detail, and neither was built. What the index lacks is what has gone, so delete markers are held while the catalog lists the rebuild. They stop *counting* on time, so `gc_deletes` means what it did.
They cost about 30 bytes each until the rebuild ends.

Finding the next 131,072 numbers takes two passes over one column. That is too much for each second of following, and a checkpoint is too late for a switch.
So the primary also keeps the ids of its newest 20,000 writes. A feed that falls out of those goes back to the checkpoint, and needs no other overflow rule.

## Ids that change their shard

| Case | What goes wrong | Rule |
|---|---|---|
| A delete | Its marker has no routing key | It goes to every target shard that shares keys with the source shard. That is 1 or 2 for equal counts or doubling, 5 for 400 into 500, and all for 400 into 401 |
| A document is written again with another routing key | Its old copy stays in another shard | That write leaves a marker too, and a new document no longer drops its id's marker |
| An id is deleted in one source shard and created in another, and both lead to one target shard | The delete may come last | A source shard may touch only the documents whose routing key belongs to it |
| Two live documents share an id, and meet | One would silently replace the other | The second is refused, by name |

A routing key in each marker would end the broadcast. It was left out, since it adds to every manifest of every index, and markers from before it would need the broadcast anyway.

The ids in memory first had one place each, with a flag for "was deleted since". A successor sends only markers past the cursor, so a cursor that passed the delete while the id waited further on lost the flag. A marker now has its own place.

## Late copies

A deposed primary, or a retry, can deliver an old state after a new one. Versions cannot order them, since a version may start again after its marker expires, or repeat under `external_gte`.
So each batch says which write of its source shard it is *as of*, and a target shard keeps the highest for each source shard, as a job's tally.
Batches as of one logged write agree whoever sends them, so there is no term in the rule, and many can be in flight. It costs about 20 bytes for each source shard in the target's manifests, until the switch.

## The switch

| Option | Verdict |
|---|---|
| Move the alias first, and let the target catch up | Searches go backward |
| A hold with a lease | The change of the catalog can land after any lease |
| **A hold in the catalog, which anybody may end there, and a switch that needs the same hold** | Chosen. A primary ends it after 750 ms, so the wait does not depend on the node that switches |

Gets through an alias are held and redirected too. Otherwise a node that has not heard of the switch reads the source after the target has acknowledged a newer write.
A batch that has stored new fields cannot be redirected without a 503, so a switch that meets one tries again.

`model/rebuild.pml` has seven rules and `model/switch.pml` six, each of which fails an assertion when it is removed. As one model they had not finished after 90 s; apart they take three.

## `if_seq_no`

A copy gets a new sequence number in term 1, so a token from the source could match a later state of the same document. Keeping the source's numbers would let tokens carry over, but a shard relies on its numbers rising, and several shards feed one.
So the target's numbers start 2^44 higher, and an old token gets the 409 that its client handles anyway.

## What the checks found

The first twelve schedules of `RebuildSimulationTest` passed. Of 400, 35 failed, and those that we read in one way: a document met its namesake, which then left during the hold, and `accept_data_loss` left it out for a reason that no longer held.
Under the hold, such refusals are now tried again once every feed has caught up. Other refusals are not, since there may be 50,000. After that, 600 schedules passed.

| Rule taken out of the product | Schedules that fail, of 60 |
|---|---|
| The target refuses older copies | 4 |
| Markers are held | 4 |
| A new routing key leaves a marker | 23 |
| The target refreshes before the switch | 41 |

Three minutes of `sluice check`, on three nodes with 16 faults, compared eight rebuilt indices and found them exact.
On a disk of 400 MB a rebuild began to wait at a fifth, and ended up with a tenth free, since what was on its way still landed. The source went on taking writes, and the rebuild finished once there was room.

## Speed

[The manual](../docs/performance.md#rebuilding) has the rates. A rebuild is about one and a half times as fast as `sluice load`, and 15% faster than the generator's own 24 clients, which loaded the same 10M in 275 s.
The copies take the ordinary write path, log included. Building segments beside it would spare the log's upload, but needs its own recovery. That was not tried, and the rebuild was not profiled.

For the switch, three nodes shared four cores of a very busy machine, with the standard store. Eight clients sent bulks of 20 scripted increments through the alias, each of which usually took 0.11 s. No write failed, and the sums were exact.

| Change | Switches | The slowest write of each: median, worst |
|---|---|---|
| As first built, into 3, 4 or 8 shards | 20 | 0.81, 1.22 s |
| A write that finds its alias moved no longer waits for the old shard's log; 3 or 4 shards | 14 | 0.76, 0.91 s |
| Also, the target publishes while its last copies are logged. Mixed at random with the row above | 10 | 0.78, 1.00 s |

We expected 0.1 s from the last, and it is not in the product ([patch](patches/switch-publishes-early.patch)). A likely reason is that the refresh still waits for a beat of the log, to show that its primary is not deposed.
What remains is about ten waits for the store in a row, four of them also for a beat. With many writers each is the slowest of many, so holds will run out more often. That is why `max_wait` exists.
Between 40 and 41 shards, on the same four cores, the slowest writes of four switches took 1.22, 1.07, 0.84 and 0.91 s, and the first switch needed a second hold.

A writer with 12 cores to spare rebuilt 10 million short listings, which is 4.9 GB, in four minutes. At that rate 40 TB on 75 writers would take about 7 hours, or 3.5 at the rate at which such a writer loads standard listings. That is arithmetic: no rebuild has run on many machines, where the store's cap may slow it, and the switch may need a longer `max_wait`. A write that a switch held usually took 0.8 s in all, and 1.2 s on starved nodes.
