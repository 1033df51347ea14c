# A cluster on a copy of a bucket called the original's nodes

**Found by** an independent test of the operator's tools.

**How it showed.** After a move or a drain, the bucket was copied and a second cluster was started on the copy, with its own coordinator and fewer nodes. It took nodes of the original cluster for its own. The two controllers outranked each other, and the test for a second site then stopped the writes of both.

**Cause.** [Keeping orders across a restart](orders-forgotten-in-a-restart.md) stored the address of each node that an order names. They became absent members of the new cluster, and a controller probes absent members in case they return.
A greeting checks only the node's name, and the cluster's uuid is the same in a copy.

**Fix.** Orders name nodes and have no addresses. A cluster learns an address only from its own coordinator.

**Cost.** None.

**Test.** `BucketCopyIT` and `SameBucketTest`.
