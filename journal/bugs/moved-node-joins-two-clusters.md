# A node that moved to another cluster joined the two

**Found by** an independent test of the operator's tools.

**How it showed.** A node was drained, stopped, wiped and started in another cluster, with its old name and address. Both clusters then listed all the nodes of both, and their controllers kept outranking each other. If the other bucket was a copy of the first, deleting an index there deleted it in the original.

**Cause.** A cluster goes on calling an absent member, and a node took any call that came by its name.

**Fix.** A connection carries no call until both processes are known to use the very same bucket (`SameBucket`). Each stores a random nonce in its bucket and must find the other's there. Two that have done so share a *pass*, which is kept only in memory, and any two with a pass in common skip the bucket. Since the test is in the transport's greeting, it covers probes, orders, changes of the catalog, forwarded writes, searches and hints alike, and needs no coordinator.

| Option | Why not |
|---|---|
| The cluster's uuid, a member's name and address, a process on the roll | These were the first two fixes. All are stored, so a copy has them. They covered only probes and the catalog, and each left a case: the first node on a copy of a running cluster, and a node that moved back |
| Only the controller reads a node's nonce, and echoes it | A copy that is taken after the nonce was stored has it too, and a mirror always does. So the controller of the copy could call a node of the original. The model fails within 20 states if either end does not look |
| Every pair reads each other's nonce | Any node calls any other, so 1,000 nodes would make a million reads. With passes, 200 nodes make 400 reads and 201 writes, and their 40,000 pairs none |
| One key for each name, written at the start | A second process with that name would overwrite it, and lock the first out. Names that come and go would need a new cleanup. A nonce under `probes/` is stored when a stranger calls, and swept with the other probes |
| The called node takes the caller's pass once it has found its nonce | On a copy it finds it. It would then hold the original's pass, though that caller goes on to refuse it. The model has this variant |

**Cost.** A process's first connection waits for a write and two reads, about 80 ms on the standard store. Later ones take no more round trips than before. A newcomer can be taken in only by a node that reaches the store. No design avoids that, since a node must touch its own bucket after the newcomer's start to tell it from a copy. Nodes that have joined need no store to call each other. While a cluster calls a node of another, the two make about two requests a second.

**What it assumes.** Objects are copied one way only, and a store's address does not come to mean another bucket under a running process.

**Test.** `model/same-bucket.pml`, `SameBucketTest`, `BucketCopyIT`, `TcpTransportTest.noCallIsHandledUnlessBothEndsAgree`.
