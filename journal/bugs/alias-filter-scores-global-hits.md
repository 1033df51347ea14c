# An alias's filter scored the hits under `global`

**Found by** a comparison with OpenSearch 3.5, after a lead about sorted `top_hits` with `track_scores`.

**How it showed.** Through an alias, `top_hits` under `global` were scored and ordered by its filter, where OpenSearch gives each 1. The lead itself was no fault: sorted hits score 1 here, and OpenSearch fails if one does not match the query.

**Cause.** The filter was the bucket's query.

**Fix.** It has a constant score.

**Cost.** None.

**Test.** `QueryPlacesTest`.
