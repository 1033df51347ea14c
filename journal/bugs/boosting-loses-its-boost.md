# A `boosting` query lost its boost around a `function_score`

**Found by** an independent test of the clients, in a comparison of random compound queries with OpenSearch 3.5.

**How it showed.** With `boost: 3` and a positive query whose function replaces the score, a rating of 4 scored 4 and not 12.

**Cause.** `boosting` is built on `function_score`, which hands its boost to the inner query. That is the same only while every function inside multiplies.

**Fix.** Otherwise the positive query is wrapped in one of Lucene's that applies a boost last. A flag on our own query would have had to be followed by every fast path.

**Cost.** Such a query scores each match.

**Test.** A row of `QueryCompilerTest.matches`.
