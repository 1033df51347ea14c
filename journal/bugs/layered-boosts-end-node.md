# A query of 25 terms in 24 levels ended its node

**Found by** an independent test of searches.

**How it showed.** Each of a chain of merchandising rules wrapped the query so far, and added a boost. The node ran out of heap. Plain Lucene took milliseconds.

**Cause.** A pruned scan makes a condition of the score that a hit needs. That asks about a required part twice, and about a part of a sum up to 22 times, at every level.

**Fix.** A plan has about 1,000 steps, and four more for each word. Each clause that it would open is a step. One that needs more is dropped for the plain matches, and if those need more too, nothing is pruned. A word of `combined_fields` no longer lists every pair of over twelve fields.

**Cost.** Such a query scores more documents.

**Test.** `DeepQueriesTest`.
