# A node that restarted inside a partition acknowledged changes alone

**Found by** an independent test of membership.

**How it showed.** One node was cut off with the coordinator, and restarted. For about a second it acknowledged changes of settings that the working majority did not show.

**Cause.** With its old disk and address it founds a cluster without a challenge. Its layout had only itself, so it saw no absent node to wait for.

**Fix.** It skips the challenge only once all the roll's live nodes have restarted. If the challenge is answered it waits, and does not exit. A first controller also vouches for nobody until it has replaced the roll, and for 4 s more if that roll had live nodes which have not joined it.

The first fix had only that second part. An independent test of it showed that the lone node still replaced the roll, and that with [the lease](paused-cluster-wakes.md) the healthy nodes then refused searches for some seconds, if it merely registered first after a restart of the coordinator.

**Cost.** A restart of the whole cluster waits up to 8 s for a node that is missing, and changes then take 1.5 s for 4 s.

**Test.** `SuccessionTest.aNodeOutOfReachOfTheOthersAcknowledgesNothingAndLeavesThemTheOffice`.
