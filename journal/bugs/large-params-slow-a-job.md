# A job with a megabyte of `params` seemed to hang

**Found by** an independent test of jobs.

**How it showed.** An update of 1,000 documents from a price list of 60,000 entries had no answer after 10 s.

**Cause.** Each write carried the script, and each run parsed its parameters, since a script may change them.

**Fix.** A batch carries a job's script once. `Rewriter` parses large parameters once for a batch, or for a reindex's round, into values that refuse changes. A script that fails on those runs again with its own copy, so no document sees another's changes. This [needed two more fixes](large-params-side-effects.md).

**What remains.** They are parsed for each document if the script changes them or has a `catch`, and sent for each at feature level 1.

**Cost.** One more kind of operation between nodes, at feature level 2. A failing script with large parameters runs twice.

**Test.** `RewriterTest`, `LargeJobsTest.largeParametersAreNeitherSentNorParsedForEachDocument`.
