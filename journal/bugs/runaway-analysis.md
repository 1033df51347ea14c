# A chain of token filters ended a node, or never ended

**Found by** an independent test of overload.

**How it showed.** `_analyze` with seven `shingle` filters ran a node out of memory. With 19 `ngram` filters, and one that dropped their tokens, it held
the JVM's common pool for good. The same analyzers could be given to an index.

**Cause.** Only the tokens that came out of the last filter were counted.

**Fix.** Every custom analyzer has a meter after each of its steps. It counts work, refuses a token that grows far beyond the text's words, and counts
the memory of filters that keep tokens. One meter serves a whole document, query or `_analyze`, and any other use, such as a highlight or a synonym rule,
gets one for each text. Lucene's writer runs the chain unmetered, since the text was measured before, and a replay has no limit. A new
synonym rule is metered too, since it maps each of its words to every other. `_analyze` has two threads of its own, and counts against the budget.

**Cost.** One more call for each token and filter, in queries and highlights of custom analyzers.

**Test.** `RunawayAnalysisTest`.
