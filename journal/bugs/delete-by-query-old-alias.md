# `_delete_by_query` emptied the index that its alias had left

**Found by** an independent test of the fixes to closes, blocks and aliases.

**How it showed.** A node woke from a pause and took a `_delete_by_query` through an alias that had been swapped 10 s before. It deleted 90 documents of the old index. A run that was under way also went on after a swap.

**Cause.** The run resolved its names once, in the cached catalog, and its deletes named the index, so no primary looked at the alias.

**Fix.** It reads the catalog before it chooses. Before each page it checks that the names still show the same documents, with the same filter and routing, and otherwise ends with a 503. The deletes [carry their aliases](delete-by-query-last-page.md), so the primary decides as for any write.

**Cost.** One read of the catalog for each run.

**Test.** `ChangingIndicesIT.deleteByQueryLeavesAnIndexAloneOnceItsAliasHasMoved`.
