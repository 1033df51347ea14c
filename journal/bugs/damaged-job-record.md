# One damaged record hid every job, and its own job never ended

**Found by** an independent test of damage to the bucket.

**How it showed.** With one bit of `jobs/records/J` changed, `_tasks` listed no job, and `GET /_tasks/J` said that a live node did not answer. A job with a damaged or lost order stayed unfinished for good.

**Cause.** One `CorruptDataException` ended the whole listing, and was taken for a silent store. The controller only logged a job that it could not read, and it finds jobs by their orders.

**Fix.** The listing passes over a damaged record. A job that no node runs, and whose record or order is damaged or lost at three looks in a row, ends with an error that names the key. A lost order is noticed by any node that is asked for the task. A lost record is told from one that was never stored by the job's parts, so a job that has none gets a 404 as before.

Starting such a job again was rejected. The shards' tallies count positions in a list that only the record names, so a new list could write a match twice.

At first such an end closed no tallies, so a runner that was only paused could still write after it. Now every shard of the cluster is asked once to close the job's tally, since only the record says which had one.

**Cost.** A node that is asked about an unfinished job of another lists the orders, at most once in 2 s.

**Test.** `JobServiceTest`, `JobAtSwitchesTest.aPausedRunnerWritesNothingOnceItsJobHasEndedByDamage`.
