# Starved nodes fail each other over

This one is still open.

**Found by** the load test of a sale day, with eight cold nodes on four cores.

**How it showed.** That set-up had no failover in a new run of 70 s under 200 clients. Four nodes on one core had one or two in three runs of four: by a verdict, by an election, and by the complaints of other nodes.

**Cause.** A node that waits 2 s for a processor looks like one that has stopped. Only a pair allows for that over time.

**What failed.** I gave any cluster the pair's 10 s once half its nodes had answered late three times within 30 s. In the simulator 8 seeds of 40 still counted a node out, probably because a controller does not see the stalls that overlap its own. It would also delay real failovers by 8 s in an overloaded cluster, so I took it out.

**Test.** `SignsOfLifeTest.nodesThatAllStallForSecondsCountEachOtherOut` expects the issue.
