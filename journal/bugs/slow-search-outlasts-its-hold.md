# A slow search ran twice, and a slow page used up its scroll's keep-alive

**Found by** a review of the fix for slow searches, from the code.

**How it showed.** A search whose hits are fetched in a second round was made again if its first took over 3 s, so one of 20 s could not keep a timeout of 30 s. A scroll with a keep-alive of 4 s was gone right after a page that took as long. A page that failed before its first call left the scroll "still being made" for good.

**Cause.** The hold for a fetch and the keep-alive both started before the work. The page's end was left to a future that did not exist yet.

**Fix.** Both start when the work is done, and a lease also covers the page's timeout. Starting the hold later is not enough, since a fast node's runs out while the slowest searches: its fetch now uses the copy's current view, if that is the same checkpoint. `Answers.to` reports every failure through its future.

Two cases were fixed later: [a shard that publishes while the search waits](slow-search-ran-twice.md), and [points in time](point-in-time-expires-under-search.md).

**Cost.** None.

**Test.** `SlowSearchTest`, `HeldViewsTest`.
