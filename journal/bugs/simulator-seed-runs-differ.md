# One seed of the snapshots' simulator gave different runs

**Found by** a comparison of repeated runs.

**How it showed.** One of four runs of seed 1 began a merge at 43,206 ms that the others did not.

**Cause.** Lucene gives each segment a random id, which is compressed with the segment's description. So a file's size varied by a few bytes, and sizes decide merges.

**Fix.** A simulation's threads take their ids from a sequence of its own (`SegmentIds`). Seeds 1 to 4 then gave the same events and sizes in four runs each.

**Cost.** The tests reach into a private field of Lucene.

**Test.** `SegmentIdsTest`.
