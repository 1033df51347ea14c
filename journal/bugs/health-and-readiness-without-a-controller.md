# Health stayed green with no controller, and a cut-off node stayed ready

**Found by** an independent check of clients' records.

**How it showed.** Health named a dead node as the controller for good. A node that had lost every link answered `/_ready` with 200 while it failed its requests.

**Cause.** Both asked the last layout, which never changes once no controller calls.

**Fix.** Health names no controller, and is red, after 6 s without a probe from one in office. Readiness cannot go by silence, since nodes must stay ready when the controller itself is down. Asking other nodes fails too: a zone that is cut off agrees with itself, and the last of two nodes has nobody to ask. So the controller keeps a roll in the bucket, and a node is not ready if that counts it out, or if it can reach neither.

**Cost.** With no controller each node reads the roll once a second.

**Test.** `SuccessionTest.aNodeOutOfReachOfTheOthersAcknowledgesNothingAndLeavesThemTheOffice` and `MembersIT.withNoControllerHealthIsRedAndTheWorkGoesOn`.
