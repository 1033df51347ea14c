# `bytes_behind` counted what a replica already had

**Found by** an independent test of merge waves, in which it seemed not to fall.

**How it showed.** A replica that was left behind with 325 MB of a merged segment of 400 was said to be 400 MB behind, and would have reached 0 from 325.

**Cause.** A load counted each unfinished file whole. So did a restarted replica's claim for the rest of a merge, which a tight disk could then refuse.

**Fix.** Both ask the folder what it lacks.

**Cost.** None.

**Test.** `NewCopyRoomTest.aReturningCopyClaimsWhatItStillLacks`.
