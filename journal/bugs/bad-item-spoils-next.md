# A refused bulk item spoiled a later one

**Found by** an independent test of the write path.

**How it showed.** One item mapped `size` as a number, so a second with `"XL"` was refused. A valid update of the second's id then got the same 400. In
another bulk an update that got a 404 had added a field.

**Cause.** A batch is rehearsed as if every write succeeds, to find its new fields. The later update was built on the refused source, and the catalog
change judged it by that.

**Fix.** When the change refuses a write that a later one builds on, it stops there, and the batch is decided again from what is now known. Writes after
a 429 no longer add fields either, and a 404 or 409 of a write whose fields were added is reported as unfinished, like any other failure.

**Cost.** One more change of the catalog for each such conflict in a batch, which [proved too much](bad-items-stall-bulk.md).

**Test.** `PrimaryShardTest.aWriteWhoseNewFieldIsRefusedLeavesLaterWritesToItsIdAsTheyWouldBeAlone`, `WriteMemoryTest.writesAfterARefusalAddNoField`.
