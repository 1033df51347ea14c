# One long phrase on a wide index ended a node

**Found by** an independent test of limits and memory.

**How it showed.** A quoted text of 32,000 characters on 900 text fields built 29 million terms, whatever the search's timeout.

**Cause.** A phrase is one clause, and only custom analyzers told the meter of their tokens. A phrase also opens a list of positions for each of its terms at once, which nothing counted.

**Fix.** `QueryTokens` counts what the query builder takes from any analyzer. Each term of a phrase after the sixth claims 6 KiB of the budget, an estimate from Lucene's
buffers, and weighs as much in the cache of plans.

**Cost.** One more call for each token of a query. A phrase of 20 words in 900 fields claims 75 MB.

**Test.** `RunawayAnalysisTest`.
