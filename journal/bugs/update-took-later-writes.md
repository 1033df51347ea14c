# An update by query changed documents that were written after its start

**Found by** seed 7 of `JobAtSwitchesTest`, and then an independent test of jobs.

**How it showed.** The runner was killed after it had answered with its task, and before it had stored its list. The next runner treated what clients had written since, and counted no conflict. A script with `ctx.op = 'delete'` deleted acknowledged writes.

**Cause.** The next runner ran the query again, and the order said nothing of the first choice.

**Fix.** The order notes how many matches each shard had, and the newest one's sequence number. A later listing takes nothing newer, and counts a conflict for each match that is missing.

**Wrong guess.** The seed was first taken for a documented exception, and the test's client was kept from writing until the job had written. It writes from the job's start again.

**What was dropped.** Storing every number, as a deletion does, would refuse large updates for want of memory.

**Cost.** A few bytes for each shard at the order's end. Such a conflict has no id and comes last, so without `conflicts=proceed` the job fails only at its end. At feature level 1 it is not counted. A node of release 0.4.0 neither gives nor heeds the number. A query that depends on other documents, as `knn` does, may still find other old ones the second time.

**Test.** `JobAtSwitchesTest`.
