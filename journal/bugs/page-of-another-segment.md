# A page of another segment passed the checks of stored fields

**Found by** an independent test of the [checked reads](rot-reaches-search.md).

**How it showed.** The first 4 KB of a segment's file read as those of an earlier segment, as after a write that the disk lost. A search and a get showed the replaced document, and an `_update` built on it, so an acknowledged write was gone from the bucket too.

**Cause.** The checksums of stored fields said nothing of the segment, and a value's nothing of its place. The first document starts at the same byte in every segment.

**Fix.** Each is mixed with the segment's id, and with the doc id or the value's place. That also refuses a page of zeros, which had read as a first document with no values.
[The earlier check for that](restart-reads-every-file.md) was in a reader that merges do not use, and is gone.

**Cost.** None that we expect: an addition for each value. It changes a part of format 3, which is not released.

**Test.** `PackedFieldsTest.noBytesOfAnotherSegmentAreRead`, `noValueOfAnotherDocumentIsRead` and `zerosAreNotReadAsADocumentWithNoValues`.
