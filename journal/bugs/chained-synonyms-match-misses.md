# With two `synonym_graph` filters at indexing, `match` missed its own text

**Found by** an independent test of upgrades. [The fix for `synonym_graph` after other filters](synonyms-after-other-filters.md) had caused it.

**How it showed.** Under `tv stand, media unit` and then `tv, television`, `tv stand` did not find that text. 0.2.0 did.

**Cause.** The second filter spoils the first one's graph at indexing, and puts `stand` two positions after `tv`. The query mended the graph, and made a phrase of each path.

**Fix.** If a path, once [indexed](indexed-synonyms-phrase.md), has none of its stretch's phrases, the query also asks for all the tokens that indexing makes of it, each in its place.

The first fix let the path's words match apart, which [gave wrong hits](own-words-wrong-hits.md). So does Lucene's reading of the spoiled graph: `tv stand` finds `stand for tv`.

**Cost.** On such a field each path of several words is analyzed once more, and may add a phrase. A path with a stop word inside gets none.

**Test.** `SynonymsAfterFiltersTest.aSynonymThatIndexingTearsApartIsFoundButItsWordsInAnotherOrderAreNoPhrase`.
