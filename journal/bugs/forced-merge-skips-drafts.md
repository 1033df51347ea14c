# A forced merge left out the last documents of a load

**Found by** a run of the tests in a fresh clone, where `SnapshotsIT.aCopyResumesAndANewClusterRestoresIt` failed.

**How it showed.** The test merges 24 MiB into one segment, and expects its copy to need an upload in parts. The copy had three objects, none over 16 MiB. On a real node, the same writes and `_forcemerge?max_num_segments=1` left two segments in ten runs of ten.

**Cause.** During a load, documents wait in drafts until the next flush. Lucene flushes its own buffer before a forced merge, but knows nothing of drafts. The test passed whenever over two thirds of the documents had been flushed. We first suspected that the merged segment was not yet published when the call returned.

**Fix.** A forced merge, and one that expunges deletes, first hand the drafts to Lucene. The test is unchanged.

**Cost.** The request writes the drafts that the next refresh would have written.

**Test.** `ShardWriterTest.aForcedMergeTakesInTheDraftsOfALoad`.
