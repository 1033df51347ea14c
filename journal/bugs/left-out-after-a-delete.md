# A left-out document counted as deleted after a delete with its version

**Found by** an independent test of rebuilds.

**How it showed.** An id was deleted at version 10, and written again at 10 with a value that the target refused. After the switch the mended document got a 409.

**Cause.** The copied delete marker had version 10, and so beat the left-out marker's 9.

**Fix.** The eviction of a refused document carries its version, and lowers each marker of that id to the version before. We also considered letting the marker with the later sequence number win, but the next rebuild may copy the two in either order.

**Cost.** More evictions for each refused document. The version travels in a field that was unused, and a primary of release 0.4.0 ignores it. A rebuild to fewer shards that began at feature level 1 lowers nothing, since its marker may be another shard's.

**Test.** `RebuildIT.ofALeftOutDocumentAndADeleteWithItsVersionTheLaterCounts`.
