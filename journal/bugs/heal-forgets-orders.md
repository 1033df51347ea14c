# A drain was forgotten when a partition healed

**Found by** an independent test of membership.

**How it showed.** A node that was cut off with the coordinator held office for a moment. The majority's controller then finished a drain. After the heal the drained node got a replica again.

**Cause.** The short term had the higher epoch, and a campaign inherits the highest layout.

**Fix.** A node that reads the beat of an earlier epoch than its layout's reports that layout as overruled, and a campaign takes it only if there is no other. Raising the working controller's epoch was rejected, since it would have to campaign without the coordinator.

**Cost.** A byte in each report.

**Test.** `SuccessionTest.aControllerThatWakesUndoesNoOrderOfItsSuccessor`.
