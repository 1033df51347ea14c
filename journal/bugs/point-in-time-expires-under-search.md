# A slow search used up its point in time's keep-alive

**Found by** a review of [the same fix for scrolls](slow-search-outlasts-its-hold.md).

**How it showed.** With a keep-alive of 2 s, a search that came 1 s after the end of a slow one got a 404.

**Cause.** The view's home heard only of a search's start.

**Fix.** It counts the searches under way, and is told of each one's end. If that call is lost, the keep-alive runs from the search's timeout. The shards' lease covers that timeout too, where it had used the opening request's.

**Cost.** One more call for each search in a point in time, which nothing waits for.

**Test.** `SlowSearchTest.aPointInTimesKeepAliveRunsFromTheEndOfASearch`.
