# A clone answered 200 at its timeout, and was then dropped

**Found by** an independent test of the fixes to rewinds.

**How it showed.** A node was paused for 3 s while it had a clone, and the catalog changed. At its `timeout` the clone answered 200 with `"acknowledged": false`. Its target never came.

**Cause.** The [fix for rewinds](accepted-rewind-is-dropped.md) covered answers that name a task, and missed this one. A split or shrink starts as a rebuild does, so it was covered.

**Fix.** If the clone may yet be dropped, its answer waits for the result, and a dropped clone gives its 503.

A review also found that the judge of `sluice check` accepted that 503 from any request. It now does so only from a clone, rewind, rebuild, split or shrink.

**Cost.** After a pause of its node, a clone answers once its copies are loaded, even beyond its `timeout`.

**Test.** `OvertakingTest.aCloneAnswersAtItsTimeoutOnlyIfItCannotBeDropped`, `JudgeTest.onlyARequestThatMakesATargetMayBeDroppedAsGivenUp`.
