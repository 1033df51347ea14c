# After a lost campaign, orders get a 503 until the coordinator returns (open)

**Found by** an independent test of membership.

**How it shows.** A partition leaves the coordinator with one node of three, which is elected and takes no office. The coordinator dies and the links heal. Health is green, but each drain gets a 503 after 10 s.

**Cause.** A node that has heard of a later campaign confirms no order, since that candidate might continue from a layout without it. Only the coordinator can give the controller a later epoch.

**Why it is open.** No fix has been tried. The nodes would have to learn that the campaign has ended for good, or an acknowledged order could be lost.

**Test.** None any more: [the fault needed the coordinator](../successors-of-deleted-tests.md).
