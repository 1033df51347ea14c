# Through a filtered alias, a deletion by `knn` took documents that the search spared

**Found by** an independent test of recent fixes.

**How it showed.** "Keep the ten nearest and delete the rest" deleted most of those ten. With a bare `knn`, a job took only a few of the search's hits.

**Cause.** [An earlier fix](filter-thins-out-nearest.md) put the alias's filter into a search's `knn`, but not into a job's. We had thought that a job could then only choose fewer, and had overlooked `must_not`.

**Fix.** `MatchChooser` compiles its query among the alias's documents, as a search does.

**Cost.** Such a `knn` costs what a filtered one does.

**Test.** `NearestThroughAliasTest`.
