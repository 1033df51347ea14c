# A copy for a cluster of 0.4.0 put its earlier backups out of its reach

**Found by** an independent test of the operator's tools.

**How it showed.** The new `copy-snapshot` was run before the upgrade. It rewrote the backup's catalog in format 5, and 0.4.0 could then restore nothing from that bucket.

**Cause.** This release writes no format below 5, and the command did not look at what it replaced.

**Fix.** It refuses if both buckets are below that format, and names the three ways on. An empty bucket still takes a copy from any release.

**Cost.** None.

**Test.** `SnapshotCopyTest.aBackupThatAnOldReleaseStillNeedsIsNotRaisedPastIt`.
