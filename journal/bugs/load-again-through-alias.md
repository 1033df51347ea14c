# `load` could not be run again through an alias of two indices

**Found by** an independent test of the fix for skipped lines.

**How it showed.** The second run retried for all of its patience, and exited with 1.

**Cause.** The new read after a skipped line named the alias when the write index was empty or had one shard. A get cannot name an alias of two indices.

**Fix.** It always names the index that takes the writes.

**Cost.** None.

**Test.** `LoadIT.aLoadIsRunAgainThroughAnAliasOfTwoIndices`.
