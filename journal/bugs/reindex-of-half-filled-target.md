# A reindex of a half-filled target passed for whole

**Found by** an independent test of upgrades and tools.

**How it showed.** `_reindex` from a rebuild's target succeeded while the rebuild was still copying.

**Cause.** Only clones, rewinds and [exports](export-of-half-filled-target.md) asked whether their source was being filled.

**Fix.** A reindex has a clone's check. A pattern that matches both indices still reads only the source.

**Cost.** A target cannot be reindexed before its switch, even if it has caught up.

**Test.** `LoadIT.aTargetThatIsStillBeingFilledIsNotExported`.
