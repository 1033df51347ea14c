# On a crowded disk, a partial primary rewrote a segment that was still arriving

**Found by** an independent test of open leads.

**How it showed.** It read the segment from the store 32 KiB at a time, under the cap that proofs and the log share.

**Cause.** `ReclaimingMergePolicy` plans outside the filter that keeps other merges off such segments, and asked only whether the disk had room.

**Fix.** `MergeRoom.fits` asks both.

**Cost.** None.

**Tests.** `PartialCopyTest.aCrowdedDiskHasNoArrivingSegmentRewritten`.
