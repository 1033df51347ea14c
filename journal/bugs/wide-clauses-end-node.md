# Many wide filters on a large segment ended a node

**Found by** a developer, who tried what [an earlier fix](terms-filters-end-node.md) had left unclaimed.

**How it showed.** 4,000 filters that each matched about 1% of a million documents ran a node of 384 MB out of heap. Ranges of keywords, lists of numbers, address blocks and distances each did it.

**Cause.** Lucene gathers such a clause's matches in a set, of up to a bit for each document of the segment. Nothing claimed those, in a filter or in a query, nor the sets that a search makes for the filter cache.

**Fix.** `ClaimingWeight` claims what a clause allocated as it was opened, for searches and for `_delete_by_query`. We chose that over a better estimate, since estimates had been [too low](unfinished-phrase-filters-end-node.md) and [too high](pattern-filters-refused.md) in turn.
`OpenClauses` adds up the clauses of each thread's segment. A count takes no other threads once each would need over 1/256 of the heap.

**Cost.** On a segment of 100,000 documents, ten kinds of clause allocated 1.2 to 2.3 times what they kept. Searches that only just fitted the heap are refused: of eight at once with 500 such clauses each, seven got a 429 on that node, where all had been answered.

**Test.** `SearchMemoryTest.theSetsOfWideClausesAreClaimedForOneSegmentAtATime` and `soAreThoseThatItMakesForTheCache`.
