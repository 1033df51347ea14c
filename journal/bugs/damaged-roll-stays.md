# A damaged copy of the roll stayed, and could bring back an old roll

**Found by** a reading of the code in an independent test, and shown in the simulator.

**How it showed.** A damaged or deleted copy stayed so until the cluster's nodes or orders changed. And a reader that met a damaged copy and one that had missed a change, while the third key was slow, took the old roll for the present one.

**Cause.** Reads wrote nothing while two keys agreed, and a damaged copy counted as a key that had never been written.

**Fix.** A damaged copy has no say until it is rebuilt from both other keys. Every thirtieth read also passes the roll on to the third key, which for a controller is once a minute.

**What remains.** A deleted copy cannot be told from one that was never written, and a rebuilt one forgets a promise that only it had made. So the roll is safe from a store that loses or damages a copy only if no second fault or race comes before the repair. [A later fix](rebuilt-roll-key-forgets-vote.md) narrows both.

**Cost.** One more read a minute. A damaged key and an unreadable one count as two failing keys.

**Test.** `StoredRollTest`: `aDamagedOrMissingCopyIsReplacedThoughNothingChanges`, `aDamagedCopyDoesNotHelpAnOldOneToAMajority`.
