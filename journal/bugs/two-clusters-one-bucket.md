# A second cluster started on a bucket in use

**Found by** an independent test of the bucket.

**How it showed.** The two deposed each other's primaries without end, and searches lacked refreshed writes. No acknowledged write was lost.

**Cause.** Nothing in the bucket said who was running on it.

**Fix.** The controller keeps the roll of its nodes in the bucket, and checks it every 5 s. A node that is elected without ever having heard of a controller marks the roll. If the mark is undone, and its own coordinator lists none of those nodes, it exits. A heartbeat object was rejected, since an idle cluster would write all day. Storing the coordinator's address was too, since two machines can both call theirs `localhost`.

**Cost.** One read every 5 s for the cluster, and a write when its members change. A start on a used bucket with new names, addresses or disks waits 8 s. Clusters that this misses have [their own entry](second-cluster-unnoticed.md).

**Test.** A node now joins whichever cluster runs on its bucket. `SecondClusterIT` and `ElectionTest.nodesWithNewNamesTakeOverTheBucketOfAClusterThatHasGone` cover what is left.
