# A node founded a cluster on a backup, and cleaned it up

**Found by** an independent test of the open leads.

**How it showed.** A backup's catalog was missing, as it is during a first copy, and the store's listings were 25 s old. A node saw an empty bucket and wrote a new catalog. Its cleanup later deleted the snapshot's record.

**Cause.** A bucket on which no node had run had no key with a fixed name but the catalog, so only a listing could show that it was in use. A listing that the store refused also counted as empty.

**Fix.** `copy-snapshot` stores `probes/backup` before its first object, and a first start asks for that key. A refused listing or read now stops the start. We first put it under `begun/`, but `copy-snapshot` of 0.6.0 takes any such key for a sign of other use, so going back to that release would have stopped the backups. A backup of an earlier release has no mark until it is next copied to, but its objects have been in the listings since long before the upgrade.

**Cost.** One request for each copy, and one for a cluster's first start.

**Test.** `BucketOpenerTest.ifItIsABackupThatNoNodeHasRunOn` and `orIfOneIsRefused`, and `SnapshotCopyTest.aBackupIsMarkedBeforeItsFirstObject`.
