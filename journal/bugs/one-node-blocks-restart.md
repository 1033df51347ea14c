# One node without the coordinator kept the restarted majority from starting

**Found by** an independent test of [the fix for a lone restart](restart-founds-cluster.md), which had caused it.

**How it showed.** One node of three could not reach the coordinator. The other two were killed and restarted. After 90 s there was no controller, and all writes got 503.

**Cause.** The third node undid every mark on the roll, so the elected node took the old cluster for running and waited without end.

**Fix.** After one answered challenge it starts if most of the roll's live nodes have restarted under its coordinator. Asking the third node was rejected: no address from the roll may be called, since the bucket may be a copy.

**Cost.** That start takes 15 s longer. The third node is out until it reaches the coordinator. It did not help if half of the nodes were cut off from the coordinator, and [one rule for both](half-the-nodes-block-restart.md) has replaced it.

**Test.** None any more: [the fault needed the coordinator](../successors-of-deleted-tests.md).
