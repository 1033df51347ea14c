# No decision rests on a listing

## The problem

The store's contract lets a listing be out of date, in both directions: it may lack a new key, or show a deleted one. The replication protocol was built for that. The jobs were not, and an independent test found two wrong answers with listings that were 20 s old.

- Deleting a rebuild's source got a 200 while an update through the alias still needed it. The update then failed after 8,000 of 30,000 documents.
- A clone appeared after its deletion had been acknowledged.

Both asked "which jobs are unfinished?", and the answer was a listing of `jobs/orders/` and the node's own jobs. So did a rewind that is sent again, `GET /_tasks`, a cancellation by action, and the controller that resumes jobs.

## Options for the jobs

| Option | For | Against |
|---|---|---|
| Ask the live nodes too | No new write | It misses exactly the job whose node has died, which is the clone's case |
| Wait out the staleness | No new write | The contract gives no bound |
| An object `jobs/open`, replaced with `If-Match` | No message to the other nodes, and no race with changes of mappings | One more single key that can be lost or damaged. A job's notes are in the catalog already, so there would be two lists to keep in step |
| An entry in the catalog for only the jobs that create an index or go through an alias | A job on a plain name pays nothing | Shops use aliases, so few would gain. `_tasks` and resuming would still rest on a listing |
| **An entry in the catalog for every stored job** | One list, which the controller hears of without asking | One more write before each start, and every node is told of it |

Only the last was built. The order of the three writes matters, and `model/job-entry.pml` fails for each other one that was tried.

- **The entry comes before the record.** The record is what lets any node run the job.
- **The order comes before the entry.** Storing both at once would save a round trip. But a controller of 0.5.0 removes the notes of a job that has neither order nor record, and would race with it.
- **The client is looked at after the entry.** One that left earlier may have sent a deletion which found nothing.
- **The controller stores an ended record before it removes an entry that has none.** Otherwise the slow node could still start its job.

The start waits for the store, but not until the other nodes have confirmed the change. One silent node would otherwise hold up every job.

The controller removes entries, and not the runner, because it takes all that ended in 2 s with one write.

Two things went with this. The controller no longer lists the orders every 2 s while a job runs. And the search for jobs whose order is lost, which began only when somebody asked for such a task, is now the ordinary round.

## What it costs

A request that waits and has at most 1,000 matches is not stored, and pays nothing. Any other job waits for one write of the catalog, which it shares with the jobs that start beside it. Every node is told of that write.

At first each node wrote its own jobs' entries. I expected one more round trip, and got a fight for the catalog's key, in which changes of mappings lost too. Now the controller's node writes them for all, and rests after each write for twice as long as it took, so that others get in. A node writes its own only if the controller fails or takes 2 s.

These are updates of one document with `wait_for_completion=false`, on three nodes and the standard store, all on four busy cores. Times are in milliseconds, and include the query. The crowd is 12 clients for 10 s, each sending at most every 400 ms. The first two columns alternated three times.

| | 0.5.0 | Each node writes | The controller writes (one run) |
|---|---|---|---|
| A request that waits, p50 | 207 to 253 | 206 to 266 | 216 |
| One client's stored jobs, back to back, p50 | 233 to 283 | 341 to 456 | 491 |
| Jobs that the crowd starts | 231 to 295 | 76 to 100 | 158 |
| Their start, p50 | 313 to 509 | 932 to 1,146 | 677 |
| Their start, p99 | 864 to 1,323 | 3,564 to 6,411 | 1,399 |
| A change of a mapping beside the crowd, p50 | 299 to 467 | 595 to 821 | 256 |
| The slowest such change | 378 to 701 | 1,337 to 3,779 | 397 |

So a stored job starts about 0.25 s later than before, and the other changes of the catalog do not suffer. A client that sends back to back pays for the rest between writes. A large cluster was not measured.

## Every use of a listing

"Lacks" is a listing that misses a key, and "shows" one that has a deleted key.

| Use | If it lacks a key | If it shows a deleted one | Verdict |
|---|---|---|---|
| Deleting an index: which jobs need it, or will create it | **A job is stranded, or the index comes back** | The record is read | Fixed: the catalog |
| A rewind that is sent again | **A second task, or a 400** | The record is read | Fixed: its entry stays for five minutes |
| `_tasks`, and `_cancel` by action | **A job is not shown, or not cancelled** | The record is read | Fixed: the catalog |
| Resuming a job | **It stands still until it is listed** | The record is read | Fixed: the catalog |
| Jobs of 0.5.0, which have no entry | As above | The record is read | Stays until those have ended. Nothing else knows of them |
| Deleting a job's parts, and old results | A later sweep finds it | The record is read | Only a delay |
| A job with no record: never begun, or lost? | It ends as never begun, and not as damaged | Parts exist only after a record | Evidence, and only after the store has lost an object. The job ends either way |
| `copy-snapshot`: which objects are there | **Another snapshot's object is overwritten unchecked** | **A refusal for "other bytes", or a wrong count** | Fixed: each key is asked for |
| `copy-snapshot`: has a cluster run there | **A running cluster is not noticed** | A wait of 12 s, then a refusal | Fixed: the roll's keys are asked for |
| `copy-snapshot`: is the bucket in other use | The catalog and the roll are still read | **A bucket that was just emptied is refused** | Fixed: the key is asked for |
| `copy-snapshot`: is the copy whole at the end | The key was asked for | **Success, though an object is gone** | Fixed: each key is asked for |
| `verify`: which writers, and how far each log goes | **Damage is missed, and it exits with 0** | Slots before the head's start are not read | Fixed: the owner records name the writers, and the end is found by doubling steps |
| `verify`: has a shard begun; a snapshot's list of pins | **A lost owner record or damaged list is missed** | A mark is never deleted, and a missing list is no damage | Fixed: asked for |
| `verify`: a lost history that has no blank; deleted shards' owners; unreferenced objects | A hint is missed | An object is named that is gone | Stays. No record names these, so only a listing can |
| First start: has the bucket lost its catalog | **A new cluster is founded, and cleans up the old one** | **The same, since only the first key was asked for** | Fixed: the roll's keys are asked for, and the last key too. A backup that no node has run on has no roll, so there it stays evidence |
| Joining a history's list that was put back, and noticing an outdated one | **A rewind silently lacks the newest chapters** | It is read, and becomes a gap | Fixed: further chapters are asked for by number |
| Has a history had a list (`hasChapters`) | A loss from 0.4.0's time is missed | All is kept for one retention | Evidence, and only after a loss. Later releases leave a blank, which is read |
| A rewind's definition (`PastDefinitions`) | It walks back from the present one | The read fails, and is passed over | A shortcut |
| A takeover: slots after a gap (`LaterSlots`) | Reads ahead and witnesses remain | The slot is read | Evidence, and only after a loss |
| A takeover: has the shard had an owner | Its mark under `begun/` is read | Then it has had one | Evidence for shards from before the marks |
| Cleanup of slots, packs, shards' objects, chapters, dead writers and deleted shards | A later round finds it | It is deleted again. No key is used twice | Only suggests. Each limit comes from a head, an owner record or the catalog |
| Cleanup of definitions and snapshots' records | A later round finds it. The lowest version only ends a loop early | It is deleted again | Only suggests. The catalog is read or written afterwards |
| Mending lists of pins | The same bytes are stored again | It is read within 60 rounds | Only a delay |
| Unfinished uploads; keys of the store's tests | A later round, or the upload's note, finds it | It is aborted again | Only suggests |
| Old versions of a deleted key, in a bucket that keeps them | Some bytes stay | They are deleted again | Only a delay |
| The test of the store at a start | | | Only tests the permission |

The fixes outside the jobs cost a request each: two for each object of a copy, one for each shard and about ten for each writer in `verify`, three at a first start, and one when a shard with a history fails over.

## Wrong guesses

- I expected only the jobs to be wrong, since `BlobStore.list` warns of this. But the commands were written against a store that lists at once, and `copy-snapshot` had the worst of all these faults: it could destroy an earlier backup.
- I expected deleted keys that still show to be harmless, since each is read afterwards. The last check of `copy-snapshot` skipped the read for a listed key.

**Tests.** `JobServiceTest`, `SnapshotCopyTest`, `StaleListingTest`, `BucketOpenerTest` and `HistoryFaultsTest.everyInstantComesBackWithTheList`, on a store whose listings are frozen.
