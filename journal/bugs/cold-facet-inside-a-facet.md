# A facet inside another got a 400 while its node was cold

**Found by** the work on [cold facets](cold-facet-got-a-400.md), which left it open.

**How it showed.** The top five of 300,000 sellers in each of the top categories got `too_many_buckets_exception`, and a 200 a moment later.

**Cause.** A segment's reader could count without buckets for only one tally, and an inner facet has a tally for each outer bucket.

**Fix.** Each tally gets its own `FileCounts`, once the search is crowded and that tally has 32 buckets. The tally holds it, so a bucket that a `composite` drops takes it along. The documents that wait for sub-aggregations are a list while they are few, since a bit set for each tally and segment could take more than the buckets did.

**Cost.** None until a search has 2 MB of buckets. Then one comparison for each document, and one more opening of the field for each such tally and segment.

**Test.** `ColdFacetsTest.soAreThoseOfEachBucketOfAnotherAggregation`.
