# A clone whose node had died came after its deletion

**Found by** a review of the fix for clones that were given up.

**How it showed.** A `_clone` got no answer, since its node was killed. The client deleted the target, and another node then resumed the job and created it.

**Cause.** A deletion reached only indices that existed. The next runner cannot drop the job, since its client may have been told that it goes on.

**Fix.** A deletion lists the jobs, and notes in the catalog that those of its name have created their index (`AwaitedTargets`). The fence that lets a job create an index only once then stops any runner. Cancelling the job would not do, since its write of the catalog may be on its way.

**What remained.** A job whose own record was still on its way to the store [was not listed](deletion-misses-unrecorded-clone.md).

**Cost.** Each deletion of an index takes a listing and a read for each running job, and [may get a 503](unreadable-job-blocks-deletion.md) if those fail. A deletion that gets a 404 also ends a clone to that name. A runner of release 0.4.0 ignores the note.

**Test.** `HistoryIT.aCloneWhoseNodeDiedDoesNotComeAfterItsDeletion`, `HistoryIT.aDeletionStopsAJobThatHasYetToCreateItsTarget`, `AwaitedTargetsTest`.
