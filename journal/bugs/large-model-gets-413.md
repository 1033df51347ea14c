# A model with an eighth of the allowed leaves got a 413

**Found by** an independent test of relevance features.

**How it showed.** LightGBM's dump of 500 trees with 255 leaves was refused whatever the heap.

**Cause.** The route had the limit of an ordinary body, 12.5 MiB, and a dump takes about 400 bytes a leaf.

**Fix.** It has the limit of a write, and claims the memory of its tree first. A definition that is sent as a string is no longer held to Jackson's 20 million characters. A whole dump of a million leaves is still larger than any body, so the manual names the members that are needed.

**Cost.** None.

**Test.** `RankingModelTest.aDefinitionMayBeAStringOfAnyLength`.
