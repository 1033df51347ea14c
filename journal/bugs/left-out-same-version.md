# A left-out document counted as deleted if its older copy had its version

**Found by** an independent test of rebuilds.

**How it showed.** A feed with `external_gte` sent a copied document again, with a value that the target refused. After a switch with `accept_data_loss=true`, `load` skipped the mended document and exited with 0.

**Cause.** Evicting the older copy left a delete marker with that copy's version, which beat the left-out marker.

**Fix.** That eviction's marker has the version before. A marker that the source itself had at the same version [still won](left-out-after-a-delete.md).

**Cost.** A primary of release 0.4.0, which ignores left-out markers, lets the evicted copy's version be written again.

**Test.** `RebuildIT.aLeftOutDocumentIsNotDeletedWithItsCopyOfTheSameVersion`.
