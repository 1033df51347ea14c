# A change of the catalog missed a controller that had left its own layout

**Found by** the simulation of membership, at seed 800,988. It was not seen on real processes.

**How it showed.** A controller's probes of its own node were held up, so it counted that node out and gave it up. Another node then acknowledged a change at once, while the controller's node still trusted an earlier read.

**Cause.** A node that leaves the layout makes the controller announce a stray. For its own name it returned before that step, so the first probes with the new layout said that there was none.

**Fix.** It announces the stray for its own name too.

**Cost.** None. The next probe announced it already.

**Test.** `SuccessionTest.aControllerThatLeavesItsOwnLayoutIsAStrayFromThatInstant`.
