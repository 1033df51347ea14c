# A decompounder dropped the synonyms of compounds

**Found by** an independent test of relevance features.

**How it showed.** After `dictionary_decompounder`, the rule `tischlampe, leuchte` did nothing, or got a 400.

**Cause.** A rule's entries went through the decompounder, and an entry with several forms is left out.

**Fix.** Entries skip the decompounder, which always keeps the whole word too. That holds for sets, and for the settings of indices that are created at feature level 4.

**Cost.** An older index with such rules in its settings keeps its reading, since its documents may depend on it. Reindexing into a new index gives the new one.

**Test.** `SynonymsAsWrittenTest.aCompoundKeepsItsSynonymsAfterADecompounder`.
