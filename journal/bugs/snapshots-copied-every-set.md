# Scheduled snapshots ended each controller in turn

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster had 36 MB of synonyms, and 30 empty indices with an hourly schedule. Its controller ended with an `OutOfMemoryError` within seconds, and so did its successor. Thirty restores that were sent together ended a node too.

**Cause.** Each snapshot read every attachment into the heap, and encoded them all into its record. All that were due began at once. Each restore, and each node's cleanup, read such a record whole. No account had any of it.

**Options.**

| Option | Why, or why not |
|---|---|
| Only take turns | It needs no new format. But writing takes five times the 64 MB, which a small heap never has, and 100 schedules would still store 6 GB an hour |
| Give each snapshot its own copies, as objects beside the record | It bounds the heap, and not the work or the storage |
| List the attachments' keys in the catalog's pins | 500 snapshots of 1,000 attachments would not fit |
| **Pin them by the snapshot's list, as segments are** | Chosen |

**Fix.** From feature level 4 a snapshot has only the attachments' tags, and checks that their objects exist. Cleanup keeps those that a listed snapshot names, and all of them while one is under way. A restore names the same object again, in the change that checks that the snapshot is still listed. So a catalog that lacks both the snapshot and the attachment can never regain either.

Whole attachments are still copied by a snapshot at level 3, by the read of such a snapshot or of one from `copy-snapshot`, and by a follower. All of those claim from one `CopyRoom` first, and take turns. A restore that has waited 15 s gets a 429. `verify` reads one record at a time.

Cleanup now also removes a set's staged version after five minutes. One whose node had died stayed until the set's next change.

**Cost.** A change of meaning in format 7. A set that rots in the bucket is now lost to the snapshots that pin it, as a segment is, and `verify` reports that. A record of over 64 KB takes two requests to read.

**Tests.** `PinnedSetsIT`, `CopyRoomTest`, `SnapshotCopyTest.aCopyHasTheAttachmentsThatItsSnapshotOnlyPins`, and `BucketCatalogTest.aStagedSetWhoseNodeHasDiedIsRemovedAfterAWhile`.
