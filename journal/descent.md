# A follower that checks its leader's descent

**The problem.** Plain switches between [two regions](second-region.md) held. But independent tests broke the pair in 21 ways where it met rebuilds, aliases, clocks or an operator's recovery, and eleven of those were losses. Most had one of three causes:

- A higher number passed for "contains what I have".
- Only shards had proofs of freshness, and the copied catalog had none.
- A pair's state was in one index's entry, and named one index.

## Descent

A bucket that is put back from a backup has the same uuids, and uses its terms, checkpoints and versions again. Something in it must differ the second time. Every process of the leader starts again in between, so a random id from each will do.

| Where the ids go | Verdict |
|---|---|
| The follower leaves a mark in the leader's bucket, and looks for it | It needs no new format, and no bound. But the mark must be stored before each new term is followed, which puts a write across the link into every failover. A backup from the middle of a term escapes it |
| The catalog's last 64 ids of changes, which it has already | Pins alone push a follower's version out of those within an hour, and they say nothing of shards |
| In each manifest | Every cluster would send them each second, with or without a follower |
| **In the owner record and in the catalog** | Chosen. A claim reads the last record and writes the next anyway, and a writer's id is random already. A process signs the catalog with its first change |

Both are an `Ancestry`: the first number that each of the last 256 authors wrote. The follower stores the number and author of what it took. A term that never publishes takes no room, so a primary that keeps failing pushes nothing out. A shard whose mark is older than all 256 pauses, since a wrong guess there ends a node. A catalog's passes, since it is renewed only when something changes, and the shards catch a fork too.

The check comes before a new term's first file is touched. The first plan checked each checkpoint as it arrived, but by then a file with a name that was used twice has replaced the follower's own.

A given-up slot was at first to pause the follower too. It should not: an operator has accepted that loss, and no search has seen the tail. So the tail is simply tied to its term.

## The catalog's age

| Option | Verdict |
|---|---|
| The controller tells the others how current it is | No more requests to the leader's store, but one node's route stops all searches |
| **Each node with an importer reads the leader's catalog** | Chosen. It proves its own copy, and makes the change itself only if the controller has not after 4 s |

A catalog that cannot be taken over now stops searches. So what is not needed must not fail it: an unreadable attachment that no search uses, or a new index that does not fit, is left out and shown in health.

The leader's catalog was read through the class that caches a cluster's own, which never goes back and refuses another cluster. Both hid what the follower must see. It is now read plainly. To tell a rollback from a slow read, the follower's own state is taken before the read, and a change is dropped if that has moved on.

## The duty to fence

Refusing to delete a promoted index would have been simpler, but the old region may be gone for good, and an erasure needs that deletion. So the duty moves to the catalog.

An earlier decision was not to fence what the old region had rebuilt, since nobody else leads it. But clients write to an alias, and both regions then take those writes. The heirs are now found by the names that the promoted index was written under, and by switches. Names alone miss an index with no alias, and switches alone miss a chain with a deleted link, a restore or a rollover. One exception remains: a follower that knew of its leader's deletion is promoted to save its documents, and must not fence the index that has the name now.

## Giving up

A planned promotion can now lift its fence. The follower first notes that it has given up, which uses up the era of that try. So a controller that wakes in the middle of the old try can neither open behind a lifted fence nor lower a newer one. A number for each try would have done the same, with a new field in both regions' catalogs.

## How it is checked

| Model | Bounds | States | Rules that each fail a check when removed |
|---|---|---|---|
| `region-descent.pml` | Two shards and a catalog, three changes, a backup and its return at any moment | 400,000 | 3 |
| `region-rebuild.pml` | Two rebuilds of two shards, deletions on both sides, one forced promotion | 1,200 | 5 |
| `region-give-up.pml` | Three tries, two controllers | 19,000 | 4 |

The models were written just after the first draft of the code, and changed nothing in it. `lab/regions/catalogs.py` draws changes of the catalog on real processes. Its first eight rounds found two more faults. An alias that had moved to a clone or a restored index, which had not loaded, stayed there after a promotion, since only rebuilds were undone. A follower now notes its former aliases. And the old leader's deletions of scripts still crossed, because some rebuild's source was nearly always still being followed.

The extra read in each scan of a log moved one of the simulator's schedules, which then failed for a pack that was "never cleaned up". It was 7 s old: a throttled shard was still merging 150 s after the faults. Garbage from such a merge now has its own 150 s.

An independent test of these changes found six faults in them:

| Fault | Fix |
|---|---|
| Following back after a planned switch undid the old region's own changes of scripts and synonyms | Only following back by force drops them |
| A successor noted the old leader's changes as seen without taking them, so a later follower lacked them | They stay unseen until an index follows |
| A forced promotion fenced an alias's write index that had never been followed | A follower's copy of such an alias says that it takes no writes |
| A follower that level 3 had paused for a deleted leader fenced the new index of that name | Its reason counts as well as its flag |
| A snapshot's refusal came just as its caller asked again, so it never ended | The refusal comes after 5 s |
| An update that changed nothing answered `updated` | It answers `noop` |

## What is left

- What was left behind cannot be sent to an index that has replaced the promoted one. That index has neither the old terms nor the deletes since the promotion.
- After two forced promotions that did not see each other, the export still refuses.
- A delete that the old leader took for an id which neither region had is not exported, so its version is lost.
