# A job whose record was lost stood still for good

**Found by** an independent test of the open leads.

**How it showed.** The store lost a running reindex's record. The task got a 404 and could not be cancelled, health blamed the store, and cleanup deleted the job's order. A flipped bit in the same record ended the job with the key's name.

**Cause.** There were three places where "absent" passed for something else.

- A conditional write waited without end for an absent key to come back, so the runner never let go.
- The sweep of parts took a job with no record for one that was over.
- A job with an entry and no record counted as never begun unless a listing showed parts. A rebuild has none.

**Fix.** A job's conditional write fails once its key is absent. The sweep leaves a job that has an entry or an order. A job with an entry and no record ends with an error that names the key, with no listing involved. That error also stands for a job whose node died just before it stored the record, since nothing tells the two apart.

**Cost.** None while a job runs.

**Test.** `JobServiceTest.aRunningJobWhoseRecordIsLostEndsWithItsKeyWhateverTheListingsShow`.
