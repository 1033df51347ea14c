# The endings in a text's further readings ended a node

**Found by** an independent test of [the fix that caused it](own-words-use-up-clauses.md).

**How it showed.** Two hundred `match_phrase_prefix` clauses with 1,000 endings each, on a field with synonyms and then `stop`, ran a node of 384 MB out of memory.

**Cause.** Lucene's count of clauses was the only bound on the sum of those endings, and further readings are hidden from it. We had taken their size for known before rewriting.

**Fix.** Each reading claims its span terms as it is rewritten.

**Cost.** Such a search gets a 413 on a small heap. Release 0.2.0, which had no such reading, answered it.

**Test.** `FurtherReadingTest.soAreTheEndingsThatTheyHideFromIt`.
