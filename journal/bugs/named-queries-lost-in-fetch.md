# Hits that were fetched in a second round had no `matched_queries`

**Found by** a test of the hybrid query, which always fetches in a second round.

**How it showed.** A search with `_name` over shards on several nodes showed the names on a short page, and none on a long one.

**Cause.** The second round gets a body without the query, unless hits need it. Named queries were added later, and were not on that list.

**Fix.** A query, post filter or rescore that has a `_name` goes along.

**Test.** `HybridSearchTest.soDoTheNamedQueriesOfAnySearch`.
