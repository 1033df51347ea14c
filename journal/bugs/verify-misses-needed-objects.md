# `verify` passed a damaged definition or list of borrowed objects

**Found by** independent tests of the operator's tools and of the bucket.

**How it showed.** With a flipped bit in a definition that only a log record named, or in `shards/S/borrowed`, it exited with 0. It also listed that definition as unreferenced.

**Cause.** It read only each index's current definition, and no record that only cleanup uses.

**Fix.** It notes the definition that each log record names, and requires those that are not older than the shard's checkpoint. It reads the list of each restored shard, and the owner record of each deleted shard that still has objects. It lists nothing as unreferenced once it has found damage, since a damaged object hides what it refers to.

**Cost.** A few more reads.

**Test.** `BucketCheckTest.findsADefinitionThatOnlyALogRecordNames`, `findsADamagedListOfBorrowedObjects`.
