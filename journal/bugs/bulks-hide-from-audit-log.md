# Bulks were audited by what they asked for

**Found by** an independent test of keys and the audit log.

**How it showed.** Wholly refused bulks were `done`. One long name made a line too large to keep, so a real deletion of everything left none. A 403 inside `_rank_eval` left none either.

**Cause.** Deletions were counted before they were checked, and their names were copied whole.

**Fix.** The line has the deletions that were not refused, and the indices that they reached. Denied items also get a line among the refusals. No line is dropped for its size.

**Cost.** Three more passes over a bulk with 1,000 deletions or more.

**Test.** `AccessIT.Audit.aBulksLineHasOnlyTheDeletionsThatWereTaken` and `AuditFileTest.aHugeLineIsWrittenAndLeavesRoomForOthers`.
