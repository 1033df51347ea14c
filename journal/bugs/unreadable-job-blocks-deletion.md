# One job's unreadable record stopped every deletion of an index

**Found by** an independent test of [an earlier fix](resumed-clone-comes-late.md).

**How it showed.** While the store failed to give the record of an update by query, deleting an unrelated index got a 503.

**Cause.** A deletion reads each running job's record, to learn whether that job will create an index of its name.

**Fix.** If it cannot, it notes in the catalog that the job may create none of the names that it deletes. That harms no other job. Passing over the job would let a clone come after its deletion again. A rerun of older scripts then showed the same 503 when the jobs cannot even be listed. Indices that exist are now deleted all the same.

A deletion by pattern at first kept the 503, since the job may create a match. It now notes the pattern itself, and the job's fence tests each new index against it (`DeletedNames`). So such a reindex fails if it later has to create a match.

**What remains.** The deletion of a switched rebuild's source, which the job may need, still gets the 503. So does one by pattern, or that of a missing index while the jobs cannot be listed. In that outage, a deletion does not stop a pending job whose target's name another index took meanwhile.

**Cost.** Such a deletion waits 5 s for the record, and writes the catalog twice.

**Test.** `JobServiceTest.aRecordThatCannotBeReadHidesOnlyItsOwnLabel`, `AwaitedTargetsTest`.
