# A process confirmed a change of the catalog for its namesake

**Found by** the simulation of membership, in one of 1,500 seeds in which nodes restart while two of the roll's keys fail. It was not seen on real processes.

**How it showed.** A member that was vouched for trusted a catalog that lacked an acknowledged change.

**Cause.** A candidate calls nodes where its last roll has them, and its other calls use the same addresses. So a change went to an earlier process with the member's name. That confirmed it, as any process did that had no layout, or one with the same live names. The sender then waited out a lease, which does nothing for a member whose lease is being renewed.

**Fix.** A process confirms only if its layout has the same live nodes as the sender's, at the same addresses. Mending only the candidate's addresses would have left a sender whose layout is a moment old.

**Cost.** A number at the end of the message. Nodes of 0.4.0 ignore it, and confirm as before.

**Test.** `SuccessionTest.aProcessConfirmsNoChangeForItsNamesake`.
