# A new primary answered a get through an alias that had moved

**Found by** a review of the code, and shown by its test.

**How it showed.** Until a new primary had read the catalog, it answered a get through any alias, also one that a switch had moved to another index.

**Cause.** No catalog meant both that the get named no alias and that none had been read yet.

**Fix.** Such a get waits for the read, as a write does.

**Cost.** The first gets by alias after a takeover may wait for one read of the store.

**Test.** `ShardQueueTest.aNewPrimaryReadsTheCatalogBeforeItAnswersAGetByAlias`.
