# Searching a text as it was indexed used up clauses

**Found by** an independent test of [that reading](own-words-wrong-hits.md). No release has it.

**How it showed.** With `word_delimiter_graph` at indexing, a `bool` of part numbers got a 400 from 342 `match` clauses on, where 0.2.0 took 512. With n-grams too, a `phrase_prefix` of 8 words in 21 fields got one.

**Cause.** Each added reading counted against the limit, both as we compile a query and as Lucene rewrites it. Lucene counts each n-gram of an unfinished phrase.

**Fix.** Whatever runs beside the usual reading is a `FurtherReading`, which Lucene's count does not see. Such readings have 4,096 clauses of their own, and claim their memory once the query has over 1,024 in all.
Dropping them from a large query would have made its hits depend on its size.

**What failed.** Hiding was not enough for a torn synonym, since Lucene merges nested lists of optional clauses, and limits that list. It now shares a clause with its wording.

**Cost.** Such a query claims 6 KB for each term of its further readings.

**Test.** `FurtherReadingTest`.
