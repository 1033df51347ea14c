# A job on a pattern that began before a rebuild left its matches in the target

**Found by** a review of [an earlier fix](pattern-job-leaves-target-behind.md).

**How it showed.** A deletion on `items-*` began, and `items-1` was then rebuilt into `items-2` and switched. The job reported 100 of 100 deleted, and the pattern still found 90.

**Cause.** A job goes over at a switch, or stops, only if its names match an alias. The earlier fix refused other jobs only at their start.

**Fix.** An update or deletion fails if its names have come to reach a switched target that no alias takes it to. It looks before each round, and in the latest catalog after its last write. A look before each round is not enough, since a primary takes a write that the switch overtook if that write names no alias. A reindex goes on, since it still copies every match.

**Cost.** An update or deletion on a pattern, or on several names, reads the catalog once more, which may wait 25 ms for its turn. One that runs as a single bulk fails if that read does. A switch just after the last write fails the job too. So does any index that may be its target, where the catalog cannot tell: a split at feature level 1, or a new target whose source has been deleted.

**Test.** `JobAtSwitchesTest`: `suchAJobStopsAtTheSwitchIfItBeganBeforeTheRebuild` and the next two. `SwitchesInARowTest.aJobThatMatchesNoAliasStopsOnlyForATargetThatItsNamesReach`.
