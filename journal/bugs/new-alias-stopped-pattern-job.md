# A split with a new alias stopped a job on a pattern

**Found by** an independent test of the fixes to jobs.

**How it showed.** An update on `items*` failed halfway when `items-1` was split into a copy with the new alias `items-trial`.

**Cause.** [An earlier fix](pattern-job-left-behind.md) failed a job for any matching alias on a later index of the same documents. It could not tell a new alias from one that had moved.

**Fix.** The order notes the matching aliases that each index had at the start. Only one of those stops the job by turning up on a later index.

**What was dropped.** Going on while the job's index keeps any alias would miss the move of one of two.

**Cost.** The names are stored for each shard. An index with over 32 matching aliases, or a job that release 0.4.0 began, has none noted, and any alias still stops that job.

**Test.** `JobAtSwitchesTest`.
