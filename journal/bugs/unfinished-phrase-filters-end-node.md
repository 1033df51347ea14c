# Filters with `match_phrase_prefix` ended a node

**Found by** an independent test of [the claims for filters](pattern-filters-refused.md).

**How it showed.** A `filters` aggregation of 400 such queries, each with `max_expansions` of 1,000, ran a node of 384 MB out of heap. 0.2.0 answered it, and we did not find out why it needed less.

**Cause.** Such a filter was claimed by its words, and not by the terms that its last word stands for.

**Fix.** It is expanded and claimed as a fuzzy word is. That search now gets a 413.

**Cost.** Each such filter is expanded once more.

**Test.** `SearchMemoryTest.soAreThoseThatStandForSeveralTerms`.
