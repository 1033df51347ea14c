# Inner hits left out the named queries of `post_filter` and `rescore`

**Found by** a comparison of answers with OpenSearch 3.5.

**How it showed.** A `post_filter` had a `nested` query with a named clause. The objects in the main query's `inner_hits` that matched this clause did not list it in `matched_queries`. 0.4.0 does the same.

**Cause.** The plan for inner hits knew only the names in its own `nested` query.

**Fix.** Each named query keeps its level, and inner hits also list those of `post_filter` and `rescore` that are about their path. OpenSearch tries the other levels too, so that an object matches a named `match_all` about its document. We left those out, since a script about the document could then fail a search that works today.

**Cost.** Each inner hit is tested against each such query. It was not measured.

**Test.** `NestedAnswersTest.innerHitsListTheQueriesAboutThemThatFollowTheMainOne`.
