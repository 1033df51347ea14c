# A text missed itself if one of its stop words had a synonym

**Found by** a comparison in which each text must find itself under random chains of filters. 0.2.0 and OpenSearch have it too.

**How it showed.** Under `it, information technology` and then `stop`, `senior it jobs` missed that text, as a phrase and with `and`.

**Cause.** A form that has only stop words was left out, so the synonym became required.

**Fix.** Such a form stays as a gap if it is the query's own, and indexing would not have added the synonym. Keeping it always had made `information technology jobs` find every `jobs`.
A `match` runs with and without that clause, and `minimum_should_match` counts each by itself. One optional clause would not have done: it would count in place of a needed word.

**Cost.** `it jobs` finds every `jobs`, as it does without the rule. With `and`, such a query has up to twice the clauses.

**Test.** `SynonymPathsTest.aStopWordWithASynonymAsksForThatSynonym` has the rule that took its place.

**Since [taken back](../two-rules-for-text.md):** such a hit lacks the word in every form.
