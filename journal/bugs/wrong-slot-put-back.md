# The backup of another slot passed for a lost one

**Found by** a reading of the log's format, during an independent test of the core.

**How it showed.** In a unit test, a log's last slot was replaced by the one before it, as an operator might do by mistake. The replay ended without an error, and without the last slot's writes.

**Cause.** A slot did not say where it belongs. A gap in a shard's records shows only if a later record follows.

**Fix.** From version 5 a slot or seal has a hash of its key, so of its writer and number. Under another key it is damaged, to a replay, a history and `verify`. Its list of shards is then ignored, since that is the wrong slot's too.

**What remains.** Slots and seals written at feature level 1 have no hash. Such a seal that is copied over a slot ends the log there for a shard whose owner record does not have the log's end yet. Witnesses could contradict it, but they would also contradict the true seal of a takeover that none of them answered.

**What failed.** `sluice check` has its own reader of slots, which took the new field for a length and gave no verdict. An independent test of this fix found that, and `CheckIT` runs that reader.

**Cost.** Five bytes in each slot.

**Test.** `LostSlotTest.theBackupOfAnotherSlotMendsNothing` and `aSealThatIsCopiedOverASlotIsADamagedSlot`. `aSealOfFeatureLevelOneThatIsCopiedOverASlotEndsTheLogThere` shows what remains.
