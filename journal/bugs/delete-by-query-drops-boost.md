# `_delete_by_query` deleted 13 documents where a search showed 5

**Found by** an independent test of answers, as a lead.

**How it showed.** The query was a `function_score` with a `boost` and a `min_score`.

**Cause.** The query ran as a filter. Lucene drops a filter's boost, which here decides what matches.

**Fix.** It runs as a scoring clause, as in a search. Only an alias's filter is a filter.

**Cost.** None that matters: no score is computed unless the query needs it.

**Test.** `ChangingIndicesIT.deleteByQueryScoresAsASearchDoes`.
