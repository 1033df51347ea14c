# A sort by long keywords ended a node

**Found by** an independent stress test.

**How it showed.** 30 sort keys on 2,000 keywords of 20 KB ran a node with 1 GB out of memory.

**Cause.** Sort values were counted at a fixed size until all had been collected and copied.

**Fix.** Each keyword that a collector copies is counted as it grows a slot (`CountedTexts`). So are a long `missing` value, the keys of `collapse`, the hits of each group of shards until they are merged, and those that `top_hits` keeps.

**Cost.** One more call for each comparison in a sort by keyword. Not timed.

**Test.** `LargeReadsIT.sortValuesAreCountedAsTheyAreCollected`.
