# Segments that were closed stayed in the heap, and ended a small node

**Found by** an independent test of [the fix for small replicas](small-heap-replica.md), which saw it once. A heap dump of a second run gave the cause.

**How it showed.** A replica's node of 128 MB, with 40 shards of 980 fields and a search after each refresh, ran out of heap. It had 106 open segments and 83 closed ones.

**Cause.** `KeptTerms` kept each shard's last searched checkpoint for 10 s, also once that was closed and no longer counted.

**Fix.** It refers to them weakly.

**Cost.** A shard's first search after a garbage collection may open its dictionaries again, as it does after each refresh.

**Test.** `KeptTermsTest`.
