# A cold node kept its first searches waiting for over 10 s

**Found by** `bench/real-shard`, on a node with no past searches to replay.

**How it showed.** A few searches failed in the first minute. On a shard of 5M listings and four cores, fifteen searches of about 10 ms each stood paused for 8 s, and fifteen got a 503 because the proof of their copy's freshness had aged.

**Cause.** A search that outruns its allowance is on trial, in one of 2 × threads + 7 seats, which is fifteen there. While those were full, the furthest trial went first, and before it any search that had to start over.
So the trials that had got least far never ran. They kept the seats full, so each further slow search had to start over, and went before them again. A busy node whose costs are uneven could do the same when warm.

**Fix.** A trial that has stood still for a second yields only to older ones. And a trial that ends counts in full against the sign of a crowd, so that a cold node's ordinary searches are not evicted. [The design](../cold-nodes.md) has the options.

**Cost.** A pass over the paused trials, eight times a second and for each choice among them. Nothing while no search is slow.

**Test.** `SearchSchedulerTest.noTrialIsPassedOverForAsLongAsOthersMustStartOver` and `theCostlyEndOfOrdinarySearchesIsNotTakenForACrowd`.
