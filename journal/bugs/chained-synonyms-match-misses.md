# With two `synonym_graph` filters at indexing, `match` missed its own text

**Found by** an independent test of upgrades. [The fix for `synonym_graph` after other filters](synonyms-after-other-filters.md) had caused it.

**How it showed.** Under `tv stand, media unit` and then `tv, television`, `tv stand` did not find that text. 0.2.0 did.

**Cause.** The second filter spoils the first one's graph at indexing, and puts `stand` two positions after `tv`. The query mended the graph, and made a phrase of each path.

**Fix.** If none of a stretch's paths is a phrase in [the text as indexed](indexed-synonyms-phrase.md), their words need not be adjacent. That text is also searched with `or`, which we had wrongly thought could not miss it.

Adding Lucene's reading of the spoiled graph, as phrases do, would have brought back its false hits.

**Cost.** On such a field those synonyms match with their words apart.

**Test.** `SynonymsAfterFiltersTest.aSynonymThatIndexingTearsApartNeedNotMatchAsAPhrase`, which fails without the fix.
