# Bad items whose ids came again with a new field failed their whole bulk

**Found by** an independent test of [an earlier fix](bad-items-stall-bulk.md). 0.2.0 answered rightly.

**How it showed.** A bulk gave 200 new fields a number and then `"n/a"`, and sent each bad item's id again with one more new field. All 600 items got a 503 after 30 s.

**Cause.** The catalog's change ended at a refused write if any later write to its id could add a field. So each conflict cost a change.

**Fix.** The change goes on as far as that later write, since nothing before it depends on it. A whole document with no condition is the same write whatever it finds, so it does not end the change at all.

**What remained.** An update or a conditional write that followed a refused write, and might add fields, still ended the change. [A later fix](mended-bad-items-stall-bulk.md) cures that.

**Test.** `PrimaryShardTest.refusedWritesWhoseIdsComeAgainWithNewFieldsShareChangesOfTheCatalog`. `aWriteThatFollowsARefusedOneGivesTypesInItsTurn` checks that the first type still wins.
