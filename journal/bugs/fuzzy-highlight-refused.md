# Four fuzzy words could not be highlighted on a wide index

**Found by** an independent test of the clients' searches.

**How it showed.** `multi_match` with `fuzziness` over 60 fields, and one highlighted field, got a 400. Release 0.2.0 answered it.

**Cause.** [The limit on a highlighter's automata](fuzzy-outlives-timeout.md) counted each word in every searched field. Only one text's are held at a time.

**Fix.** A word counts once, and again for each of `matched_fields`. With `require_field_match: false` only one copy of it is kept.

**Cost.** None.

**Test.** `HighlightTest.fuzzyWordsCountOnceHoweverManyFieldsAreSearched`.
