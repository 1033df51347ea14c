# A deletion by query reported success although its index had been restored

**Found by** a review of the code, and then shown on real processes.

**How it showed.** The index was deleted and restored under a throttled job. The job ended with no failure, and its matches were all there.

**Cause.** A new index of the same name was taken to have begun empty.

**Fix.** An index that has a loan in the catalog began from a snapshot or another index. If the job's names lead to a new one of those, the job fails.

**Cost.** None.

**Test.** `JobsIT.aDeletionFailsIfItsIndexIsRestoredMeanwhile`.
