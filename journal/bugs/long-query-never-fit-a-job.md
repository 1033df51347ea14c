# A job with a long query got a 429 for ever

**Found by** the test that sends every route at its limits.

**How it showed.** An update by query with a list of 65,000 terms, over 24 indices, was told to come again on an idle cluster with heaps of 256 MB. It never succeeded.

**Cause.** A job asked all its shards at once. Each parses and compiles its own copy of the query, so the job's own calls filled the budget.

**Fix.** `MatchListing` has about 8 MB of questions under way at a time. That is thousands of shards for an ordinary query.

**Cost.** A job with a long query takes longer to begin.

**Test.** `LimitsIT`.
