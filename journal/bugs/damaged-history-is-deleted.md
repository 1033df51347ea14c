# One bad bit deleted a shard's whole history, and a refused list stopped its failover

**Found by** independent tests of disks and of the cluster.

**How it showed.** `shards/S/history` was damaged or lost, and the shard got a new primary. Within ten grace periods all its chapters and waypoints were gone, while health stayed green. If the store refused that key instead, the shard stayed red, even after its retention was taken away.

**Cause.** `HistoryObject` took a list that it could not read for an empty one, and cleanup keeps only what the list names. A term had to enter that one key before it took writes.

**Fix.** The list has a spare place, `shards/S/annals`. The place that is not in use holds a blank, so a list that is missing differs from one that never was.

- If the store refuses the usual place, the list moves to the spare, and nothing is lost.
- If the list is lost, the term leaves that key alone, and goes on in the other place with a list that begins with a gap. It saves what the log still has. Cleanup keeps all of earlier terms until that gap has expired, and health and `verify` name the key.
- Once the key is back, the two lists are joined by the numbers of their records. An earlier version from the same term will do, since its later chapters are found by a listing.
- An idle primary reads its list every ten minutes, and stores it again if need be.
- If both places are refused, taking the retention away ends the wait.

**What was considered first.** Stopping the shard, as for a damaged head, makes a backup's fault an outage. Keeping the new list only in memory loses it at each failover. Overwriting the damaged key lets the operator's remedy destroy the newer part. The first draft read each place once, and the model showed that a deposed primary can move the list between the two reads.

**Cost.** One more object for each shard with a history, two more reads at each failover, beside its replay, and three every ten minutes. A refused list delays a failover by about 3 s. At feature level 1 a refused list still holds the failover until the retention is taken away, since 0.4.0 would not find the spare. So does a spare that cannot be read, since it may have the latest list.

**Test.** `HistoryFaultsTest`, `BucketCheckTest.findsAHistorysLostListAndDefinition`, and `model/history-places.pml`.
