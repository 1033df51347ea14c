# A rebuilt key of the roll forgot a vote that a round still counted

**Found by** a reading of [an earlier fix](damaged-roll-stays.md), and shown in a model and the simulator.

**How it showed.** One key took a change, was damaged, and was rebuilt without it. A second key then took it, so the change had won, but a reader of the other two found the old roll. A deleted key likewise helped an outdated one to a majority.

**Cause.** The repair copied the other keys and left rounds under way alone. A missing key always counted as never written.

**Fix.** The other two keys first promise a ballot 2^20 higher, so a round has either reached one of them or cannot win. A node that has found a key before treats its absence as damage.

**What remained** until [a later fix](roll-under-two-faults.md). Both cases need a second key that fails or is slow. We first made the repair wait for both promises, but then a damaged key and one that takes no writes stopped all elections, which an existing test forbids. So after 250 ms such a key is only read. With 1 s, each repair was given up with its round, after it had ended that round, and none finished. And a node that has just started cannot tell a deleted key from one that always failed: waiting for the third there would end the promise that any two keys are enough.

**Cost.** Two more writes for a repair, and the change that it interrupts is tried again.

**Test.** `model/roll-repair.pml`. In `StoredRollTest`: `aRoundThatCountedOnADamagedKeyCannotWin` and `aCopyThatHasVanishedDoesNotHelpAnOldOneToAMajority`.
