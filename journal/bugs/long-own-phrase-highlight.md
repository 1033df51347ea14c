# A long phrase got a 400 if it was highlighted

**Found by** an independent test of [another fix](own-words-lost-after-synonyms.md).

**How it showed.** With `shingle` after `synonym_graph`, a phrase of 240 words found its own text, but got `too_many_clauses` with `highlight`.

**Cause.** We had guessed that two readings were counted together. In fact any phrase of over 1,024 terms failed, with no synonyms at all. A search counts a phrase as one clause, but Lucene's highlighter makes it spans, and counts each term of those.

**Fix.** `UncountedSpans` hides them from that count. An unfinished phrase so has its 1,024 endings whatever its length.

**Cost.** None known. The search has claimed the phrase's memory, and the highlighter still stops at the timeout.

**Test.** `HighlightTest.aPhraseOfAnyLengthIsMarked`, which fails without the fix.
