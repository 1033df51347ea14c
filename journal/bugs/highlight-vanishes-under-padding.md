# A hit had no highlight if a character filter had added its word

**Found by** an independent comparison with OpenSearch.

**How it showed.** With a `pattern_replace` that puts spaces around each Chinese character, a hit had no `highlight`, even with `no_match_size`. A `mapping` that spells out a sign can do the same.

**Cause.** Lucene maps whatever a filter adds to the last character that it replaced, so such a token starts and ends there. `Fragments` skipped empty matches, and showed the text's start only if there had been no match.

**Fix.** An empty match marks that character, and never half of a surrogate pair. OpenSearch shows an empty pair of tags. The text's start is shown whenever no fragment is left.

**Cost.** None known.

**Test.** `HighlightTest.aWordThatACharacterFilterAddsIsMarkedWhereItCameFrom`, which fails without the fix.
