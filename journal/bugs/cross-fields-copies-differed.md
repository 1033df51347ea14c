# Copies of one checkpoint scored a `cross_fields` query differently

**Found by.** An independent test of answers.

**How it showed.** For a `dis_max` with a `tie_breaker` of 1 over a `cross_fields` query and a `match` of the same word, the best score was 3.70 on
two nodes and 2.16 on a third, and paging skipped hits.

**Cause.** Lucene takes two queries for one term as equal whatever statistics they bring, and keeps the first at twice the boost. Which is first
depended on each process's hash seed.

**Fix.** Terms with blended statistics are `BlendedTerm`s, equal only if their statistics are. Fuzzy words already had such a class, and now share
this one.

**Cost.** None. OpenSearch still joins the two clauses, so its scores for such a query differ.

**Test.** `RandomSearchTest.aWordAcrossFieldsIsNotTakenForTheSameWordInOne`, which fails without the fix.
