# A dropped node exited if it returned while the others lacked the coordinator

**Found by** an independent test of the fixes to membership.

**How it showed.** A node was down until it was dropped, and the others then lost their links to the coordinator. It started on its old disk, and exited with the advice to give the `--coordinator` that it had.

**Cause.** A node knew its own cluster only by its entry on the roll, and a dropped node has none.

**Fix.** A node whose disk has been part of this bucket's cluster waits while the roll beats, since that controller's coordinator may be its own. It still exits if the running cluster has a coordinator, or lost its controller before it lost that.

**Cost.** None.

**Test.** `SuccessionTest.aNodeOutOfReachOfTheOthersAcknowledgesNothingAndLeavesThemTheOffice`.
