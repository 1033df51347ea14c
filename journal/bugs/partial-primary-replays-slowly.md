# A partial primary took no write for over a minute

**Found by** an independent test of the core.

**How it showed.** Every disk was lost with 3,000 price changes in the log. The new primary opened early, but took no write until nearly all of its segment was there.

**Cause.** A replayed change knows only its id. The first flush read the stored document to check that it was older than the change, and in an arriving segment each such read is a request to the store.

**Fix.** A document in a segment that the writer inherited is older than all of its changes, so it is not read. The test's first write is taken 18 s after the node's start, on four busy cores, after 4 reads of segments.

**Cost.** None.

**Tests.** `PartialCopyTest.aReplayOfChangesInPlaceReadsNoStoredDocument`.
