# A node started beside running nodes of 0.1.0 or 0.2.0

**Found by** the tests of the coordinator's removal.

**How it showed.** It upgraded the bucket, and the old nodes stopped serving.

**Cause.** The coordinator had shown who was running. Those releases have no roll, and store nothing while idle.

**Fix.** Before it upgrades such a bucket, a node seals one writer's head in the old format. If an old node claims that shard within 10 s, the new one exits and says why. Beside real clusters of both releases, with one and three nodes, it did so in 12 starts of 12, within 6 s.

**What remains.** An old cluster with no index is not noticed. Nor is an old replica whose writer and coordinators are stopped: it claims nothing, and the bucket has no address at which to ask it.

**Cost.** The first start after those releases takes 10 s longer. Each mistaken start costs the old cluster one failover.

**Test.** `EarlyFormatGateTest`, on the kept buckets.
