# Many `terms` filters in one search ended a node

**Found by** an independent test of the fix for [bound aggregations](aggregations-bound-uncounted.md).

**How it showed.** 26 `filters` aggregations of 1,000 `terms` queries, with 16 keywords each, ended a node of 1 GB.

**Cause.** Each clause was claimed as one list of documents. Lucene opens up to 16 for a `terms`, `prefix`, `wildcard` or `regexp`, and one for each expansion of a `fuzzy`.

**Fix.** Such clauses are claimed by the lists that they can open. The set in which Lucene gathers the documents of further terms was [claimed later](wide-clauses-end-node.md).

**Cost.** Such a filter claims up to 50 KB, and a `fuzzy` 150 KB.

**Test.** `SearchMemoryTest.soAreThoseThatStandForSeveralTerms`.
