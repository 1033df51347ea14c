# A job with a small `max_docs` passed over ten matches a second

**Found by** an independent review.

**How it showed.** A script that skips most documents was tried with `max_docs=1`, and took hundreds of times as long as the whole job.

**Cause.** To keep overlapping runners within `max_docs`, a round had only as many matches as there was room to write. So each no-op or conflict took a round, and a wait for the log.

**Fix.** Rounds grow with what was left unwritten. Each step says below which position it may write (`WriteQuota`). Beyond that, its shard passes over no-ops and conflicts, and stops at anything else, so a match beyond `max_docs` cannot fail the job.

A dry run before each round would not do: it would take an earlier runner's write for a conflict. Nor would a quota for each shard, unless it were saved before every step.

**Cost.** A new kind of request between nodes, at feature level 2. At level 1, whatever only a shard can tell is still passed over slowly. So is everything in a reindex whose script names `_index`, since preparing a copy creates its index. The counts may include no-ops and conflicts beyond the last write.

**Test.** `JobsIT.aSmallMaxDocsPassesQuicklyOverWhatNeedsNoWrite`, `JobTalliesTest.beyondItsWritesAStepPassesOnlyOverWhatChangesNothing`.
