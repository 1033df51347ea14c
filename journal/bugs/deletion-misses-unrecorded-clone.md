# A deletion missed a clone whose record was on its way

**Found by** a review of [an earlier fix](resumed-clone-comes-late.md).

**How it showed.** A client gave a clone up while the store held the job's record, and deleted the target. The record arrived, the node died, and the next runner created the index.

**Cause.** A deletion passed over a job that had an order but no record.

**Fix.** Such a job is denied all that the deletion names. If even the order is on its way, no deletion can see it. So the node asks after the order whether its client surely waits. If not, it marks the record, and no later runner creates the target.

**What remains.** At feature level 1 no record is marked, so a job whose order was on its way can still be missed.

**Cost.** A job that starts during a deletion may be denied the deleted names. A marked job does not outlive its first runner, unless it has its target by then.

**Test.** `JobServiceTest`: `aJobWhoseRecordIsOnItsWayIsListedWithNoLabel` and the next. `OvertakingTest.aLaterRunnerDropsOnlyAJobThatNobodyHasAwaited`.
