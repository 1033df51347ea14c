# One bad value failed a whole `_msearch`

**Found by** an independent test of the clients.

**How it showed.** A malformed `include` pattern, as Searchkit sends for a typed quote, left the valid searches beside it without an answer.

**Cause.** Values were checked as the lines were read, outside each search.

**Fix.** Only malformed lines and unknown keys fail the request, as in OpenSearch. Another 400 is that search's own.

**Cost.** None.

**Test.** `FanOutTest.aBadValueFailsOnlyItsOwnSearchOfAnMsearch`.
