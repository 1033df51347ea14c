# A search with aggregations outlasted its timeout while its gatherer waited for a mapping

**Found by** a review, from the code, and shown in a unit test.

**How it showed.** A search with `timeout=1s` had no answer after 20 s while its gatherer's compiler was held up. The same happened while the store did not give the gatherer a mapping that the shards already had.

**Cause.** Both waits come after the calls to the shards, and only those kept the timeout.

**Fix.** They end with the timeout, and the search then counts as one that no shard answered in time. They always get 250 ms, since partial results arrive when no time is left.

**Cost.** Partial results are empty if their mapping takes longer than that.

**Test.** `SlowSearchTest`: `theTimeoutHoldsWhileTheGathererCompiles`, `theTimeoutHoldsWhileTheGathererWaitsForAMapping`.
