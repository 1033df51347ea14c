# `_seq_no` had gaps in a rebuild's source after the switch

**Found by** an independent test of [an earlier fix](write-to-old-index-derails-job.md).

**How it showed.** Each first write to one of the old documents skipped a number, also once the alias had been moved back.

**Cause.** The hidden marker of the replaced document took a number of its own. A later rebuild also copied and counted it.

**Fix.** The markers share the number of their record's last write. Readers of a shard's changes, which go by numbers, leave them out.

**Cost.** None.

**Test.** `OriginalsMetTest.theNotesTakeNoSequenceNumbersAndAreNoChangesToCopy`.
