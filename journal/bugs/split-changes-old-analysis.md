# A split read an old index's analysis by new rules

**Found by** an independent test of upgrades.

**How it showed.** After a split of an index from 0.3.0, a synonym no longer matched, though both indices showed the same settings. One from 0.1.0 read a `YYYY-MM-DD` date as another day, or got a 400 for its `copy_to`.

**Cause.** The target was made as any new index is: with the newest `Edition`, and with the checks for a new mapping.

**Fix.** It keeps its source's edition unless the request gives the mapping and all of the analysis. An inherited mapping is checked as a stored one.

**Cost.** A rebuild that is meant to bring the corrected rules must spell out its definition.

**Test.** `RebuildOrderTest.whatIsInheritedIsReadAsInTheSource`.
