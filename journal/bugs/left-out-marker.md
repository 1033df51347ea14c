# A left-out document counted as deleted, or as never written

**Found by** an independent test of rebuilds.

**How it showed.** After a switch with `accept_data_loss=true` that merged no shards, a stale external write brought back an old state. Where shards had merged, `load` skipped the mended documents and exited with 0.

**Cause.** Only a target of merged shards got a marker for a refused document. That was a delete marker, to which `external_initial` yields.

**Fix.** Every target gets a marker, under a name of its own (`LeftOut`). It stops older versions, and lets `external_initial` put the document back. A delete under the id itself would not do: sent again late, it would remove a copy that a later try had brought in.

**Cost.** A write of an absent id looks for one more marker, if it has an external version or its index was rebuilt. A primary of release 0.4.0 keeps these markers and ignores them.

**Test.** `RebuildIT.aDocumentThatIsLeftOutCountsAsNewerButNotAsDeleted`.
