# A list of numbers counted as two clauses

**Found by** the work on [wide clauses](wide-clauses-end-node.md).

**How it showed.** 1,000 `terms` clauses on a number got `too_many_clauses`, though 1,024 are allowed.

**Cause.** Such a clause runs by either points or doc values. Lucene counts clauses by visiting the rewritten query, and is shown both.

**Fix.** `StoppableSearcher` counts them itself, and such a pair as one. That holds for ranges too.

**Cost.** None: its walk replaces Lucene's.

**Test.** `StoppableSearcherTest.aListOfNumbersIsOneClause`.
