# An update of a large array ended its primary, and then the next

**Found by** an independent test of overload.

**How it showed.** An update that replaced 3.2 million tiny arrays ran a node of 1 GB out of memory. The router sent it on to the successor.

**Cause.** Trees of the old and the new value were built to see whether they differ, under a claim meant for the streaming parser. A `geo_point` array was
read as a tree in the same way. And nothing limited how many nodes one write could be sent to.

**Fix.** Arrays are compared one pair of elements at a time, and the tree of a point is metered as it grows. The router notes each node whose connection
closes while it has a write. After three such nodes it answers 503, or after two if the write has a document of over 1 MiB. A node that was dead
already, or falls silent, does not count, so an ordinary write is still held through a double failover.

**Cost.** A write of over 1 MiB that is in flight at two kills in a row gets its 503 at once.

**Test.** `ExactTreeTest`, `WriteMemoryTest.theTreeOfAPointIsCounted`, `WriteRouterTest.aWriteIsNotSentToNodeAfterNodeThatDropsIt`.
