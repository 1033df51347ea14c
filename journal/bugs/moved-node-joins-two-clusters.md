# A node that moved to another cluster joined the two

**Found by** an independent test of the operator's tools.

**How it showed.** A node was drained, stopped, wiped and started in another cluster, with its old name and address. Both clusters then listed all the nodes of both, and their controllers kept outranking each other. If the other bucket was a copy of the first, the test for a second site stopped the original's writes.

**Cause.** A controller probes absent members, and a node obeyed any controller that called it by its name. Absent members were also sent changes of the catalog, which a node on a copy of the bucket took for its own, deletions included.

**Fix.** A node answers a probe only if the caller's coordinator lists its process, the caller has its cluster's uuid and a name and address that its layout has had, or the roll in its bucket has the caller's process (`Strangers`). An absent member is told only to read its catalog. The uuid alone would not do, since a copy has the same.

**Wrong guess.** The first fix trusted a member's name and address without the uuid. An independent test of it moved two nodes, one each way: the one that was elected in its new cluster was obeyed in its old one. The uuid cannot keep a cluster's own nodes apart, since each reads it from the bucket before it joins, and it never changes.

**What remains** concerns copies of a bucket, and nodes that keep their names. A copy of a running cluster's bucket has that cluster's roll, until its own first controller replaces it (`known-issues/moved-to-live-copy.py`). And a copy has the same uuid, so a member that is elected there is still obeyed at home (`known-issues/moved-back-from-copy.py`). Trusting only known processes was rejected for the second: a restarted member that is elected is on no roll yet, so its own cluster could turn it away. From reading the code, a node that is moved to a copy without a drain still gets hints from its old writers, which name checkpoints that its bucket lacks.

**Cost.** A probe names its sender and its cluster. A node that joins without the coordinator reads the roll first, and waits until that has its controller. An absent node reads the catalog for each change.

**Test.** `MovedNodeTest`, `RollCallTest.aCallerIsOfThisClusterOnlyIfTheRollHasItsVeryProcess`, `BucketCatalogTest.anAbsentNodeThatHasMovedToACopyOfTheBucketTakesNoChangeOfTheOriginal`.
