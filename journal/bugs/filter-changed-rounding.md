# Paging by score skipped hits when a filter required a searched word

**Found by.** An independent test of searches.

**How it showed.** With `must: green walking shoes` and `filter: shoes`, 4 of 20 pagings skipped 86 to 189 hits. Release 0.1.0 was right.

**Cause.** Lucene makes an optional clause required if it is also a filter, and then adds a + (b + c) in place of a + b + c. The first page scored the
words apart from the filters, and later pages scored the whole query, so one document had two scores, a unit in the last place apart.

**Fix.** The filters of a query that scores are wrapped in a `FilterClause`, which equals no other clause. A filter then cannot change a score, on any
path. That covers `post_filter`, an alias's filter and `min_score`.

Detecting the overlap and taking the plain path was the first plan. It cannot be done before rewriting, since a shard may turn two different ranges
into the same clause, and it would leave `top_hits` and `min_score` with other scores than the hits under a `post_filter`.

**Cost.** Such a score may differ from OpenSearch's in its last bit. Where Lucene runs the whole query, it no longer merges a filter's own clauses
into the `bool` around it.

**Test.** `RandomSearchTest.soDoWholePagingsByScore` draws queries whose words recur as filters, and pages through each by scroll and by
`search_after`. It fails without the fix.
