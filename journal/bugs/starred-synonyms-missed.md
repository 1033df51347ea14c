# `television*` found less than OpenSearch does

**Found by** a comparison with OpenSearch 3.5: 34 hits against 51.

**Cause.** With `analyze_wildcard` we read the word as a `match` does, so a synonym of several words was a phrase. OpenSearch sees no graph there: each position is a clause, whose tokens are alternatives.
We had listed that as a difference, which [the second rule](../two-rules-for-text.md) no longer allows. `minimum_should_match` also counted the synonyms of a lone word as clauses.

**Fix.** `StarredText` builds OpenSearch's query. The whole forms run beside it, because with `and` that query can miss the very word that was typed. Lucene's paths through a spoiled graph
are not among them: they found products that lack a word, and here OpenSearch does not.

**Cost.** With `or`, `television*` now finds a flat pack if `flat screen` is a synonym, as in OpenSearch. A word without a graph gets the same clauses as before.

**Test.** `WordRulesTest` has eight starred and six fuzzy kinds. Without the fix its 120 seeds gave 688 misses and 32 wrong hits, all starred. With it, 1,000 seeds gave none, and nor did 700 seeds
against OpenSearch itself, which answered 14,613 queries of all kinds.
