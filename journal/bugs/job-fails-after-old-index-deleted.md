# A job on a pattern failed once an index that it had left was deleted

**How it showed.** A deletion on `items*` followed two switches, from `items-1` to `items-3`. Deleting `items-1` then failed it halfway, with the claim that `items-2` might lack its work.

**Cause.** A job on a pattern must stop if the pattern reaches [a target that it has left behind](pattern-job-leaves-target-behind.md). It follows each such index back through those that it was made from. Where that chain ends at a deleted index, it assumed the worst, unless the job was still in one of the chain's indices. The job had been in `items-1`, but remembered that only as a key, which the check did not consult.

**Options.**

- Pass over the forebears of the job's present index. That fails again when an index between the two is deleted.
- Compare the indices' first sequence numbers. They rise with each rebuild, but say nothing between two families under one pattern, and wrap after 512.
- **Remember every index that the job has passed through.** Then deleting one of those can never change the verdict.

**Fix.** The last. The map from old indices to their successors also gets the indices between, so the stored progress keeps its format.

**What stayed.** An index that was created, rebuilt and deleted under the pattern while the job ran [still stopped it](pattern-job-stops-for-a-stranger.md), since nothing then said what it was made from.

**Test.** `SwitchesInARowTest.aJobGoesOnWhicheverOfTheIndicesThatItHasLeftAreDeleted` tries each of the 16 sets of deletions after four switches.
