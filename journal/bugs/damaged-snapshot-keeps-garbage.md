# A damaged snapshot record keeps every shard's garbage

**Not fixed.** Nothing is lost, health names the record, and deleting the snapshot or putting the record back ends it.

**Found by** the work on [one bad key that stopped cleanup](one-bad-key-stops-cleanup.md).

**How it shows.** With one bit of `snapshots/U` flipped, the files of a deleted index stay in the bucket, though the snapshot never had that index.

**Cause.** The record is the only list of what the snapshot pins. Deleting on a guess would ruin a snapshot that a backup of one small object can still mend.

**What was considered.** None of these was built.

- Keeping only the indices that the catalog's entry names. It has names, which are reused, and a snapshot of a restored index pins objects of the index that it came from, under any name.
- Sparing indices that were created after the snapshot ended. That compares two machines' clocks, to decide on a deletion.
- Listing the pinned indices' uuids in the catalog. That is sound, but every change rewrites the catalog, up to 500 snapshots would each add a list, and the usual snapshot has every index anyway.

**Test.** `known-issues/damaged-snapshot-keeps-garbage.py`, which is expected to fail.
