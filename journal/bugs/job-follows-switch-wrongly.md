# A job followed a switch wrongly in four ways

**Found by** an independent test of the fixes to jobs. All four lay in [going over to a rebuild's target](switch-strands-job.md).

| How it showed | Cause | Fix |
|---|---|---|
| A deletion reported success, though its alias had been moved by hand to a split's target that still had every match | That target passed for a rebuild's, and only the match's exact version counted as a missing write | `Lineage` marks the target of a split or shrink, and no job follows it. An older version counts too |
| A job forgot what it wrote before the switch, if its runner was lost over ten minutes later | The next runner closed the old tallies again, which had expired, and took their zeros | The counts are saved once the tallies are closed, and an empty tally replaces nothing |
| A job on `items*` stayed with the old index and reported success | The pattern still matched that index's name | It goes with the aliases that it matches, and the primary checks those |
| A deletion failed at a switch to fewer shards | Another routing key's document with the same id passed for a missing write | The keys are compared |

**What failed.** Comparing versions cannot be the whole fix for a split: a reindex compares nothing, and the target may lack a match altogether.

**Cost.** One more save at a switch. A pattern's job sends the aliases that it matches with its writes. The mark is part of format version 5.

**Test.** `JobsIT.aJobDoesNotGoOverToASplitsTarget`, `JobsIT.jobsOnAPatternGoOverWithTheAliasThatItMatches`, `JobProgressTest` and `RelistingTest`.
