# A reindex with a small `max_docs` crawled if its script named `_index`

**Found by** the author of [the first fix](max-docs-crawls.md), who left it open.

**How it showed.** With `max_docs=1`, it waited for the log after each conflict.

**Cause.** Preparing a copy creates its index. So a job whose script might name one never prepared more matches than it had room to write.

**Fix.** Every job looks ahead. A round ends before a match that may never be written, if that match would be the first to go to its destination.

**Cost.** One more round for each destination that is met in that way.

**Test.** `LargeJobsTest.aSmallMaxDocsPassesOverConflictsInFewBatches`, `JobsIT.aSmallMaxDocsPassesQuicklyOverWhatNeedsNoWrite`.
