# A planned promotion lost a write after the leader had given up a slot

**Found by** an independent test of the project's own leads.

**How it showed.** The follower had read a record that the leader later gave up as damaged. The promotion answered 200, with that write in place of a later, acknowledged one.

**Cause.** After a waiver the leader numbers its records again, and the tail joined records by number alone.

**Fix.** A tail has only records of its checkpoint's term, and goes when a later term's checkpoint comes. A planned promotion waits for a checkpoint of the leader's last term.

**Cost.** None.

**Test.** `RegionRecoveryTest.writesAfterAGivenUpSlotTakeThePlaceOfItsRecordsInTheTail`.
