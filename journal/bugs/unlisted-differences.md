# Four differences from OpenSearch were meant, but not listed

**Found by.** Leads from independent comparisons with OpenSearch.

**How it showed.** A wildcard over an alias with routing counted 6 documents, and 20 in OpenSearch 3.5. `_cat/count` of a filtered alias is a 400.
`HEAD /nope*` is a 404, and a 200 there. `RELOCATING` marks a move's destination.

**Cause.** The list of differences left them out. None is a wrong answer. A wildcard shows what its aliases show by name, and following OpenSearch
would widen a `_delete_by_query` beyond them. The 400 names `_count`. The 404 says truly that no index matches. The manual defined `RELOCATING` that
way.

**Fix.** They are listed in the manual. No code changed.

**Cost.** None.

**Test.** None is new.
