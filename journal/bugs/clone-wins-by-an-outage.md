# An outage of the store let a clone take a running cluster for gone

**Found by** a reading of the code in an independent test of the roll, and shown in the simulator.

**How it showed.** A cloned machine marked the roll, and the store then failed for 10 s. The mark had stayed for over 8 s, so the clone took the bucket for free.

**Cause.** Time counted in which the running cluster could not undo the mark.

**Fix.** The mark is written again after 3 s. The verdict comes no sooner than as long again after that write has succeeded, up to 30 s, since the cluster's retries may be that far apart.

**Cost.** One more write of the roll. A start during an outage takes up to 30 s longer.

**Test.** `SuccessionTest.aCloneDoesNotTakeAnOutageOfTheStoreForTheEndOfItsCluster`.
