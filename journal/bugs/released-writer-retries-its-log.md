# A writer that had released its shards retried a log slot for ever

**Found by** `PartialStoreIT`, on a machine with twice the work that it has cores for.

**How it showed.** A node could write everything but its log. Its shard moved, and health went on naming the old slot.

**Cause.** The old primary and its successor race. Usually the successor seals the head, and the writer ends on reading that. This time the writer's final checkpoint came first, so nobody needed to seal it, and it never ended.

**Fix.** A writer with no shard ends if its log is stuck. To the bucket that is a crash, which the models cover.

**Cost.** None. The node's next primary starts a new writer.

**Test.** `FailedPrimaryTest.aWriterThatHasReleasedEveryShardGivesUpASlotThatItCannotStore`. `PartialStoreIT` is unchanged.
