# A dropped node could not return while the coordinator was down (partly open)

**Found by** an independent test of membership.

**How it showed.** A node was out of reach for longer than `--replace-after`, and came back while the coordinator was down. It stayed not ready until the coordinator returned.

**Cause.** A controller probed only its layout's nodes and those that the coordinator lists.

**Fix.** A node that reads in the roll that it is dropped asks the nodes of its last layout, which pass that to the controller (`Readmission`). We had thought that only the coordinator could give out a name, but the controller can keep one that is in use for its process. It adds the node only once that answers, since a silent one would count against its majority.

**What remains.** A node that has restarted knows nobody to ask. One that has followed a later controller still waits too. Its layout would depose this controller, and none can be elected without the coordinator.

**Cost.** One new call between nodes, once a second from a dropped one.

**Test.** `SuccessionTest.aNodeOutOfReachOfTheOthersAcknowledgesNothingAndLeavesThemTheOffice`.
