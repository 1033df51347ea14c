# Erasing one person

## The problem

A review deleted a person, and got them back from a rewind and from a backup. Their address also stayed in a node's sample of searches. Nothing said what to do, or how long it takes.

## Dictionaries keep what merges drop

I expected a merge with `expunge_deletes_allowed: 0` to be enough. A shard of 100,000 documents packs its sources with a zstd dictionary, and that is mostly passages copied from its samples. With 140,000 documents that each had an address of their own:

| | Erased addresses that can be read in the files |
|---|---|
| The dictionary has 365 addresses, and those documents are deleted | 365 |
| After `only_expunge_deletes`, with no deleted document left | 365 |
| After a rebuild | 0. Its dictionary has 365 others |

| Option | Why not |
|---|---|
| Train only on text that several documents share | A seller's name is in hundreds of their listings |
| Retrain at each expunge | Every segment holds the old dictionary, so all must be rewritten. That is a rebuild's cost, without its pacing or its progress |
| No dictionary | [Values that are packed singly need one](stored-fields.md) |

None of those was built. The manual prescribes the rebuild, which also drops the history.

## Shared objects keep it too

At first the manual also allowed the merge, for shards that never had a dictionary. The independent check of 0.6.0 broke that with three documents. Files that leave a pack together share one object. The merge rewrites only the segment with the delete, and the object stays for as long as another of its segments lives. Our test had erased at once, before anything had left its pack.

We could have moved the live files out of each object that has a dead segment. That costs every quiet shard uploads after each merge, or needs an order that survives a failover. And it would have mended the second of two leaks that we had not foreseen, in a procedure whose condition, that no shard *ever* had 100,000 documents, a user cannot check. So that procedure is gone. A rebuild of such a small index takes seconds, and leaves no object of the old one. `ErasureIT` now erases both before and after the files have moved.

## The bucket

Packs and log slots are shared by all shards of a writer, and may be compressed. So `ErasureIT` requires both that no object or file shows the name, and that no log slot, pack, chapter, snapshot or job order from before is left. It runs the manual's own commands, beside another index on the same writer, with a grace of 1 s. With the default of 60 s, the index above and all packs were gone when I looked, seven minutes after its deletion. The manual's quarter of an hour is derived, from the eight grace periods for which a busy neighbor may keep a pack.

## Past searches

A node's sample of searches had no age limit, and nodes hand it to each other, so on a quiet index a body stayed for ever. Each now carries its day, and goes after seven. A day and not an instant, so that repeats still count as one. Seven, so that a cluster that is idle over a holiday still warms up. Below feature level 3 the day is not stored, and a restart begins the week again.

## Not bounded

Delete markers hold ids, and mappings hold the names of fields. Neither was tested, and the manual says to keep personal data out of both.
