# A disk that another program filled stopped gets and searches

**Found by** an independent test of open leads.

**How it showed.** A lone node had a bulk unflushed when its disk was filled. The flush failed, and so did each later term's replay, until there was room.

**Cause.** The room that a batch set aside was only counted.

**Fix.** A file holds that room. See [claims that hold](../claims-that-hold.md).

**Cost.** Up to 4 MiB of each node's disk at rest, and one more measurement of the disk for each file that a flush writes.

**Tests.** `EveryWriteOnAFullDiskTest.noPrimaryFailsAndEveryAcceptedWriteIsPublished`.
