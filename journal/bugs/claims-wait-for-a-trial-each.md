# A failover onto a node that could not claim shards freed one every 8 s

**Found by** an independent test of the fix for [a failing key](failing-key-deposes-node.md), which caused it.

**How it showed.** The store failed PUTs of owner records for one node, and the writer of 48 shards was killed. After 114 s, 31 shards still took no writes.

**Cause.** Each stuck write needed a trial of its own, and the gap between trials doubled up to 8 s while any was left. Before, the first trial had moved all the node's primaries. A failing log write waited in the same queue.

**Fix.** A trial that clears the node counts for every write that was failing when it began, but for those whose key a successor would not use. The next trial follows at once. All 48 shards take writes after 6.7 s, against 6.1 s with no fault.

**Cost.** None measured.

**Test.** `WriteTrialsTest`: `theClaimsOfAFailoverDoNotWaitForATrialEach`, `aFailingLogCountsBehindManyFailingClaims`.
