# A `_delete_by_query` with many clauses on doc values could never finish

**Found by** an independent test of [the bound on checked blocks](checked-merge-ends-node.md), which had caused it.

**How it showed.** With 60 ranges on a field that is not indexed, and a million documents, every try got a 503 after 30 s. 0.2.0 took 5 s.

**Cause.** A checked reading kept about 76 blocks, which suits a merge. A query visits all its clauses for each document, so each value read and checked a whole block again.

**Fix.** A query may keep 8,192, and claims them from the memory budget.

**Since then.** Blocks are of 512 bytes, and [every input keeps its own](rot-reaches-search.md), so that limit is gone.

**Test.** `RotTest.eachOfManyIteratorsKeepsItsBlock` and `anIteratorKeepsLittle`.
