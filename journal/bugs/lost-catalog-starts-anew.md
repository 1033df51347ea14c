# A bucket that had lost its catalog was taken for an empty one

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** By reading: nodes with empty disks would start a new cluster there, whose cleanup deletes the old definitions and snapshots.

**Cause.** Only the catalog's absence was looked at.

**Fix.** A node refuses a bucket that has no catalog but has definitions, snapshots or shards. That also refuses a backup whose first copy is unfinished.

**Cost.** Three listings at a cluster's first start.

**Test.** `SnapshotsIT.aCopyResumesAndANewClusterRestoresIt`.
