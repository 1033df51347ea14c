# A search that allowed partial results got a 503 when its terms came late

**Found by** an independent test of the clients' searches.

**How it showed.** With a terms lookup, `timeout=50ms` and `allow_partial_search_results=true`, the answer was often a 503. Release 0.2.0 gave `timed_out: true`.

**Cause.** [The deadline for look-ups](search-outlasts-timeout.md) always failed the search.

**Fix.** Such a search lists every shard as missing, and asks none. Running it with empty terms would show hits that they exclude. It is still a 503 when the
shards themselves are not known in time, since an answer could not say what it lacks.

The first fix spared the shards only in a search that allows partial results. A scroll clears that flag, so it ran with empty terms, as an independent
test found. Now no search asks a shard once its time is over.

**Cost.** None.

**Test.** `FixedViewTest.aSearchThatAllowsPartialResultsHasNoneIfItsTermsComeTooLate`.
