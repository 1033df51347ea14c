# Checked merges of a wide index ended a node

**Found by** an independent test of the [checks in merges](rot-became-permanent.md), before they were released.

**How it showed.** Ordinary merges of 16 shards with 980 text fields ran a node with 1 GB of heap out of memory.

**Cause.** Each checked input kept its last blocks. We had counted the few inputs that a merge uses at once, but Lucene keeps those of every field's norms, in every segment, until the merge ends.

**Fix.** A merge or a deletion by query keeps at most 64 blocks, and 12 more for each segment. The oldest inputs give theirs up, and read them again if they are used again.

**Cost.** Up to 256 KB for a merge, and 48 KB for each of its segments.

**Since then.** Blocks are of 512 bytes, and a merge [keeps no inputs of norms](rot-reaches-search.md), so that limit is gone.

**Test.** `RotTest.aMergeKeepsNoBlockOfTheNormsThatItHasRead` and `aMergeKeepsFewBlocksHoweverManyItsFields`, which holds a whole merge to the former limit.
