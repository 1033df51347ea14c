# A rewind was accepted, and then dropped as given up

**Found by** `sluice check`.

**How it showed.** Around a pause of a node, a rewind got a 200 with its task. The task then failed, because "the client may have given the request up".

**Cause.** After a pause, a node cannot tell a client that waits from one that has left, so it [drops the job if the catalog changes first](given-up-clone-comes-late.md). It named the task without knowing which would happen.

**Fix.** In that doubt the answer waits for the job's result, and a dropped job gives its 503, which clients send again. That type, `request_given_up_exception`, was missing from the manual's list, and so from the judge's.

**What remained.** A rewind that was sent again [could still be dropped](repeated-rewind-is-dropped.md).

**Cost.** Such an answer waits until the target exists, for a rebuild even beyond its `timeout`. With a limit on that wait, a slow job could still be dropped after its 200.

**Test.** `OvertakingTest.aClientIsNotGivenTheTaskOfAJobThatWasDroppedAsGivenUp`. On real nodes, four rewinds of four that followed a pause of 3 s got a doomed task before, and the 503 now.
