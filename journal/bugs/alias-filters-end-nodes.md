# The filters of aliases filled the heap

**Found by** an independent test of limits and memory.

**How it showed.** About 30 aliases, each with a filter of 60,000 terms, ended a node of 384 MB.

**Cause.** The limit on what every node holds counted only settings and mappings.

**Fix.** It counts aliases too. A change that adds next to nothing still passes, so a cluster that is over the limit can swap and remove them.

**Cost.** A change walks the aliases of the indices that it touches, and all of them if it adds over 1 KiB.

**Test.** `ChangeBatchTest`.
