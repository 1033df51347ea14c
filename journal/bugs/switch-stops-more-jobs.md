# A switch still stopped, or left behind, three kinds of job

**Found by** an independent test of [going over to a target](switch-strands-job.md), and a review of it.

**How it showed.** A reindex into the alias failed halfway. One small update by query in 412 got a 503. A job on a pattern that missed two switches in a row stayed with the old index.

**Cause.** A reindex's names were bound to the index that they first led to. A small job followed a switch only once its writes had been sent. Only a target's own source counted as replaced.

**Fix.** `Destinations` goes over with the alias. For a round that the switch cut short, the old shards' tallies say which copies they took, and the rest are placed anew. A small job follows while it prepares, too. All follow a chain of switches, and the deletion of any index in it waits for them.

**What was dropped.** Sending the whole round again would count copies twice, and overwrite newer writes. Following any heir is wrong after a switch that was undone by hand, since the target has missed copies. So the job notes such targets, and fails if the alias returns to one.

**Cost.** One more list in a job's progress, at format version 5. A reindex into an alias looks through the catalog's indices once a round.

**Test.** `SwitchesInARowTest`. In `JobsIT`: `aReindexIntoAnAliasGoesOnInEachRebuildsTarget` and `jobsThatAreUnderWayAtASwitchWriteEachMatchOnce`, which meets the races only in some runs.
