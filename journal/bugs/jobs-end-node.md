# Seventy throttled jobs ended a node

**Found by** an independent test of limits under load.

**How it showed.** About 70 reindexes of 70,000 documents, at 10 a second, ran a node out of its 512 MB while the ledger showed 44 MB.

**Cause.** Each job kept the first part of its list, about 7 MB, and its order, in no account. Jobs were admitted by their number alone.

**Fix.** `JobRoom`. A job waits for room before it lists or reads matches, and counts those that it keeps. A throttled one keeps only a minute's worth, since counting whole parts would allow that node about ten
jobs. Orders have an account of their own, and a new job gets a 429 when that is full.

**Cost.** A throttled job reads a part from the bucket once a minute. The orders of a dead node's jobs are counted where they are resumed, but not refused.

**Test.** `MemoryIT`, for orders.
