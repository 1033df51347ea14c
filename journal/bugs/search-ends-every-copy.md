# One search ended each node that had a copy

**Found by** an independent stress test.

**How it showed.** `docvalue_fields` with a number `format` of 1 MB, on a document with 2,000 values, ran a replica out of memory. The search then went to the primary.

**Cause.** A number's format had no limit, a hit was counted only once it was rendered, and the gatherer tried every copy.

**Fix.** A format has at most 1,000 characters, as a date's has. That alone is not enough, so each value of `fields`, `docvalue_fields` and `stored_fields` is counted as it is made, in `top_hits` too. A shard's search goes to no third copy once two connections have closed under it, each after 200 ms or more. A call that breaks sooner does not count, or losing a zone would fail searches that a third copy could answer.

**Cost.** An addition for each value shown. A search of over 200 ms that loses two nodes in turn gets a 503.

**Test.** `LargeReadsIT.formattedValuesAreCountedAsTheyAreMade`, `FanOutTest.aSearchUnderWhichTwoNodesEndedGoesToNoThird`.
