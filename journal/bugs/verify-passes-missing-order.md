# `verify` passed a bucket that had lost a rebuild's order

**Found by** an independent test of stored state.

**How it showed.** It reported no damage, though no node could have resumed the rebuild.

**Cause.** It looked at no object of a job.

**Fix.** It requires the order and the record of each rebuild that the catalog has under way. Other jobs may rightly have an entry and neither object, so they are still not checked.

**Cost.** Two reads for each rebuild.

**Test.** `BucketCheckTest.findsTheMissingOrderOfARebuild`.
