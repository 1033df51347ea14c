# `top_hits` ignored the search's `rescore`

**Found by** an independent test of clients and their answers.

**How it showed.** A bucket's best hit was not the promoted one that the search put first.

**Cause.** The plan of a bucket's hits had no rescorers.

**Fix.** An unsorted `top_hits` keeps each shard's window of best hits across its batches, and rescores it once. Rescoring each batch would have widened the window.

**Cost.** Each bucket of such a search runs the second query.

**Test.** `TopHitsTest.aBucketsHitsAreRescoredAsASearchForThatBucketIs`.
