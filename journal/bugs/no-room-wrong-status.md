# An answer that could never fit got a 500 or a 429

**Found by** an independent test of limits and memory.

**How it showed.** An aggregation's large `meta`, or a get's `fields`, outgrew the budget and got a 500. A lone search on an idle node was told to come again.

**Cause.** Jackson wraps whatever its output throws. And a gatherer on the shard's own node wrote its answer while the finished job still held its claim, which looked like another request's.

**Fix.** `Failures.unwrap` takes Jackson's wrapper off a refusal. A job gives its memory back before it hands over its result.

**Cost.** None.

**Test.** `GetRequestTest` and `SearchThreadsTest.aJobHoldsNoMemoryByTheTimeThatItsResultIsSeen`.
