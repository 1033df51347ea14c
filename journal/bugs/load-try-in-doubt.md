# `load` exited with 0, and a try that it had given up then overwrote a later line

**Found by** an independent test of the operator's tools.

**How it showed.** One node hung for over a minute. `load` sent its bulk to another node and went on. The hung node read the first try from its closed socket when it woke, and an id went back to its earlier line.

**Cause.** The code held that a resend is harmless because every action names its id. That is true of doubles, but not of order.

**Fix.** A try that is given up keeps its connection, and its ids are in doubt until it is answered (`Tries`, `Doubts`). Later actions on those ids wait, and so does the exit. After a broken connection or a 5xx, the node must show that it is awake or gone, and then its 30 s of holding must pass. If neither happens, the command fails and names the lines. A deadline that the node checks was ruled out, since a node that was paused cannot tell how long a request lay in its socket. So was a condition on each line, which needs a read for every write.

**Cost.** A load with ids that meets a kill or a 5xx ends up to 35 s later. One that meets a node that never wakes exits with 1.

**Test.** `HungNodeTest.aLaterLineWaitsForTheTryThatAHungNodeHolds` and `aTryThatIsNeverAnsweredFailsTheLoad`.
