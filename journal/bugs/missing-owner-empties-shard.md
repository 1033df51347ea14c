# A lost owner record started the shard again, empty

**Found by** an independent test of the operator's tools.

**How it showed.** `shards/S/owner` was removed and the primary killed. The shard came back green with no documents, reused term 1, and cleanup deleted its files.

**Cause.** A takeover took an absent record for a new shard.

**Fix.** A takeover that finds no record asks whether the shard has had one: the controller's order names a term, or a listing shows objects under the shard. If so, and a second read finds none either, it fails, writes nothing, and health names the key. Deleting the index still works. `verify` requires a record of each shard that has objects.

What remains: after a restart of the whole cluster, a shard whose files are all still in packs, or a store that refuses listings. Finding that would take a read of every head that ever existed, for each new shard.

**Cost.** One listing for each new shard.

**Test.** `FailedPrimaryTest.aShardWhoseOwnerRecordIsLostDoesNotStartEmpty`.
