# A stop word before a synonym changed hits and ranking

**Found by** an independent test of [the fix for `synonym_graph` after other filters](synonyms-after-other-filters.md), which caused it.

**How it showed.** With `stop` and then `sofa, couch`, a `match` of `the sofa` with `minimum_should_match` 2 found nothing, though `sofa` did. As a phrase it scored higher, and with `slop` the rarer synonym ranked first.

**Cause.** Any gap before a synonym sent the query through `WordGraph`. That counted a leading gap as a position, and made spans or several phrases even of single words, each scored by its own rarity.

**Fix.** A gap before the first word no longer counts. A graph whose forms are all single words becomes one ordinary phrase.

Another test found the same miss with `stop` after the synonyms, where Lucene makes a list of one clause, as in OpenSearch. That list is now its clause.

**Cost.** None known.

**Test.** `aLeadingStopWordChangesNeitherHitsNorScores` and `synonymsOfOneWordScoreAlikeAfterAGap` in `SynonymsAfterFiltersTest`. Four of their five cases fail without the fix, and so does `aStopWordThatIsDroppedAfterTheSynonymsCountsForNothing`.
