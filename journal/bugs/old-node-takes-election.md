# A node of the last release held the upgraded cluster's election

**Found by** an independent test of the operator's tools.

**How it showed.** A node of 0.2.0 was frozen during the upgrade, and woke. After a rolling restart of the others it was first in the election, and they had no controller until it was killed.

**Cause.** Both releases queued in one election, though neither obeys the other's controller.

**Fix.** Each format has its own election. Evicting such a leader was considered: every node would have to keep looking for one, and it would register again each time.

**What remains.** The old node passes its own `/_ready` while it refuses requests. That is released code.

**Cost.** None.

**Test.** None any more: [the fault needed the coordinator](../successors-of-deleted-tests.md).
