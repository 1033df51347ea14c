# Writes waited for a head that the store would not read

**Found by** a test of the fix for [a lost seal](lost-seal.md).

**How it showed.** At feature level 1, writes waited while a witness was silent and the store failed reads of their writer's head. At either level they also did after a new witness. Release 0.4.0 had no such wait.

**Cause.** The writer must see that its head is not sealed, and it retried that read without end.

**Fix.** After 500 ms of failed reads it writes the head. That write is conditional, so its success proves the same.

**What remains.** Writes wait if a look is due and the head can be neither read nor written. At feature level 2 they wait at once while a witness is silent and the head cannot be written, where 0.4.0 went on for 3.5 s. Only a head can tell a takeover not to trust that witness.

**Cost.** Each such look takes 500 ms and a write of the head.

**Test.** `WitnessesTest.aHeadThatCannotBeReadIsWrittenInstead` and `aNewWitnessHoldsUpNoWriteThoughTheHeadCannotBeRead`. Those that begin with `aWriteWaitsWhile` show what remains.
