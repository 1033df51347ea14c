# Filters with `match_phrase_prefix` ended a node

**Found by** an independent test of [the claims for filters](pattern-filters-refused.md).

**How it showed.** A `filters` aggregation of 400 such queries, each with `max_expansions` of 1,000, ran a node of 384 MB out of heap. 0.2.0 answered it.

**Cause.** Such a filter was claimed by its words, and not by the terms that its last word stands for. Each open term keeps 1.4 KB in a small segment and 5.9 KB in a large one. About 1 KB of that is [checked blocks](rot-reaches-search.md), which 0.2.0 did not have.

**Fix.** The endings are claimed at about 150 bytes each, and their buffers [as they are opened](wide-clauses-end-node.md). Once a thread's clauses hold a sixteenth of the heap, each further wide phrase lists its matches in a set and lets its terms go, if the set is 16 times smaller.

We first claimed 3 KB for every ending beforehand. That gave this search a 413, even where no document had the phrase's first word.

**Cost.** Each such filter is expanded once more. On 20,000 documents, 400 different ones took 14 s, and 8 s in 0.2.0.

**Test.** `SearchMemoryTest.soAreThoseThatStandForSeveralTerms` and `manyWidePhrasesAreCountedWithoutAllBeingOpen`.
