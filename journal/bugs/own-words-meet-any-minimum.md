# One word met a `minimum_should_match` of 2

**Found by** an independent comparison with 0.2.0. No release has it.

**How it showed.** With `word_delimiter_graph`, a `match` of `wi-fi` with a minimum of 2 found that word.

**Cause.** The text [as it was indexed](indexed-synonyms-phrase.md) is a phrase, to which no minimum applies.

**Fix.** It is left out if the minimum is above the number of the usual reading's optional clauses.

**Cost.** None known.

**Test.** `FurtherReadingTest.oneWordIsNotEnoughForAMinimumOfTwo`, which fails without the fix.
