# A rebuild did not give an index of 0.3.0 the newer types

**Found by** an independent test of the operator's tools.

**How it showed.** A type's refusal said to rebuild the index, and the rebuild was refused in the same words.

**Cause.** An index's edition says both how its definition is read and which types it may have. A target kept its source's whenever it took anything from it.

**Fix.** It keeps it only if it takes something that the editions read differently: a list of synonyms, `\G`, or a date format with `Y`, `D` or a quarter. If that edition then stands in the way, the refusal names those settings and says to give them in the body.

**Cost.** A date pattern that is added to the target later, or sent in a query, is read by the newest rules.

**Test.** `RebuildOrderTest.anOldIndexGetsNewerTypesByARebuildOrIsToldWhatStandsInTheWay`.
