# A boosted `min_score` had hits, but a total of 0 and empty facets

**Found by.** An independent test of searches.

**How it showed.** A `function_score` with `boost` and `min_score` gave seven hits, a total of 0 and no buckets. Release 0.1.0 was right.

**Cause.** Counting drops boosts, since it needs no scores. But a boost applies before `min_score` does, and so decides what matches.

**Fix.** A query with a `min_score` anywhere in it is not taken apart, for counting or for hits. Lucene runs it whole. Keeping just the boosts would
not do: Lucene drops a filter's own boost, passes an outer one down to filters, and turns two equal clauses into one of twice the boost.

**Cost.** The other clauses of such a query are checked by Lucene, and not against columns in memory.

**Test.** `RandomSearchTest.soDoWholePagingsByScore` and `CountingTest` draw boosts in and around `min_score`. The first was seen to fail on this
without the fix.
