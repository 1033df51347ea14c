# `copy-snapshot` reported success for a backup that could not be restored

**Found by** independent tests of the operator's tools and of the bucket.

**How it showed.** A key in the backup held other bytes, either from rot or because the source bucket had been put back and had used the key again. The copy skipped it and exited with 0.

**Cause.** Whatever was there was skipped by its name.

**Fix.** Each object that is there is read, and checked against the snapshot's files and manifests. One that fails is replaced, which also mends the earlier snapshots that share it. But if an earlier snapshot finds it whole and would not find the source's whole, the copy is refused before it writes. Manifests are compared byte for byte: a CRC over bytes that end in their own CRC tells little.

**Cost.** An incremental copy now downloads what it shares with earlier ones from the backup.

**Test.** `SnapshotCopyTest`.
