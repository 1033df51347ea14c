# A rebuild's switch stranded a job halfway

**Found by** an independent check of the promises.

**How it showed.** An `_update_by_query` with `stock += 1` through an alias failed at the switch. Nothing could finish only the rest, and sending it again would add twice to the part that was done.

**Cause.** A job's matches are bound to their shards and sequence numbers, and neither carries over.

**Fix.** The job goes over to the target (`SwitchFollower`, `Relisting`). It saves that it is going, closes the old tallies, and stores its list anew with the same positions. A match gets the target's sequence number only if the old index still has it unchanged and the two agree on it. Otherwise it is a conflict. A job that runs as one bulk does the same for its refused items. Since that needs the old index, deleting it waits for such jobs.

**What failed.** Refusing the switch while a job runs would let a slow job hold it up for days, and leaves a race with jobs that begin meanwhile. Comparing versions alone needs no old index, but `external_gte` gives another document the same version. A split's target looks like a rebuild's, though an alias may be moved to it long after it stopped following. So the matches that are done are compared too, and the job fails if the target lacks its writes.

**Cost.** Two gets for each match of a job that meets a switch. Deleting a rebuild's source lists the jobs, and may wait 20 s and then get a 409. The job's progress has two more lists at format version 5. A rebuild that began at feature level 1 does not record its source, so it still stops jobs. So does any switch of the alias that a reindex writes to.

**Test.** `JobsIT.jobsThroughAnAliasGoOverToEachRebuildsTarget`.
