# Nodes without the coordinator kept the restarted rest from electing a controller

**Found by** the work on [one such node](one-node-blocks-restart.md), and then shown on real processes.

**How it showed.** Two of four nodes could not reach the coordinator, and the other two restarted. There was no controller until the link was back.

**Cause.** The two undid every mark on the roll, and the elected node could not tell them from a cluster with a controller.

**Fix.** A second kind of mark is undone only by a controller. A node of the cluster whose first marks were undone sets that one, and starts once it has stayed for 8 s. It then calls the roll's nodes and continues from their layout, as it would have without the restart. No address from a roll was called before, since [the bucket may be a copy](clone-calls-original.md). A mark that was undone shows that it is not. This replaces the rule for a restarted majority.

**Cost.** Such a start takes 23 s, where a restarted majority took 15 s. A restarted node that is cut off with the coordinator now takes the shards from nodes that have no controller, as one that has not restarted does.

**Test.** None any more: [the fault needed the coordinator](../successors-of-deleted-tests.md).
