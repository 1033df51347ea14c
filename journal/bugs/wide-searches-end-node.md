# Searches at once over different wide indices ended a node

**Found by** an independent stress test.

**How it showed.** Twelve searches over four sets of 100 indices with 950 fields each, on 256 MB.

**Cause.** Each search was judged alone against a third of the heap.

**Fix.** The mappings of all searches under way share that third, each index counted once (`FieldsInUse`), and a search that does not fit gets a 429. Cached plans now give way when the heap runs short, as the mappings that they keep alive do. The gatherer no longer holds all its mappings at once.

**Cost.** A lock is taken twice for each call to a node. Not timed.

**Test.** `SchemasTest.requestsAtOnceShareTheRoomForFields`.
