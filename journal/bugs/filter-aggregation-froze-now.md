# A filter aggregation on `now` kept its first answer

**Found by.** An independent test of searches.

**How it showed.** Once 30,000 offers had all ended, a `filter` on `ends > now` still counted the 10,000 of the first search. Release 0.1.0 was right.

**Cause.** A count is kept unless an aggregation reads its scope's clock. Filters were compiled beside that clock, and the count's key held only the
text `now`.

**Fix.** Aggregations get their filters from `Scope.filter`, which reads the clock if the query holds `now`. Putting the compiled filters in the key
would have kept rounded dates too, but would fill the cache with a count for every unrounded one.

**Cost.** Aggregations with such a filter are counted afresh by each search, as the manual said they were.

**Test.** `CountingTest` now moves the clock between rounds and draws ranges on `now`, rounded and not. It fails without the fix.
