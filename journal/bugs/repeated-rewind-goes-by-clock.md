# A repeated rewind did not find its task through a node whose clock was ahead

**Found by** an independent test of stored state.

**How it showed.** With that clock ten minutes ahead, the request got a second task.

**Cause.** A job's id is its start by one node's clock, and was compared with another's. The controller dropped the entry by a third.

**Fix.** Every job that has an entry is a candidate. The controller keeps a rewind's entry for five minutes from when it sees the end, by its monotonic clock.

**Cost.** A rewind reads the records of all running jobs, and not only of the recent ones.

**Test.** `JobServiceTest.aJobThatIsRememberedIsFoundAfterItsEndThoughNoListingShowsIt`.
