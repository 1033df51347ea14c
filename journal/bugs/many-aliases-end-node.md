# Listings and jobs over many aliases ended a node

**Found by** independent tests of the heap.

**How it showed.** On 512 MB, 300 clients listed 30,000 aliases at once, or updated by query through a wildcard of 20,000 filtered ones. The node ran out of heap.

**Cause.** A listing was made on the event loop. Its answer was claimed, and refused, but the exchange kept it until the loop came to send the refusal, behind all the other listings. Each job matched the wildcard and parsed the joined filter on a thread of its own, and kept the text with no claim.

**Fix.** `Surveys` is a few threads for work that goes over the catalog: listings, and wildcards that take over 2,000 comparisons. Their number bounds what such work holds before it can be claimed, and a request that waits 5 s for one gets a 429. An exchange drops a finished answer at once. A job writes its filter alias by alias into a claim, and claims it again for each shard.

Crowds of other requests then showed that jobs on `*` held 190 MB more than the ledger knew: each round showed every alias to every shard. The shards now share those views, and the request claims them.

A reading found two more gaps. A job that outlived its request, or was resumed, had no claim for its views: now it holds one while it runs. And a look-up that was repeated after a fresh read of the catalog ran on the reader's thread: now it returns to `Surveys`.

**Cost.** A job's views count twice while its client waits. A hop to another thread for those requests. Searches of plain names stay where they were.

**Tests.** `SurveysTest`, `JobRoomTest`, `ManyAliasesTest`, `MemoryIT.crowdsThatListManyAliasesAreAnsweredInFullOrRefused`.
