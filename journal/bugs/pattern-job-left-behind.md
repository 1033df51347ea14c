# A job on a pattern reported success where its alias no longer led

**Found by** an independent test of the fixes to jobs.

**How it showed.** A deletion on `items*` said that all matches were gone, and the alias still showed most. Either the alias had been moved back after a switch, or it had a filter and the target's name did not match.

**Cause.** The job asked only whether the pattern still reached its own index, which it did by name. It did not follow a target that it saw through a filter, and nothing then failed it.

**Fix.** Before each round, a job fails if an alias that its names match leads to an earlier or later index of the same documents, in which it does not work. That covers every move that it cannot follow, also at feature level 1. A target is compared with its source as if the pattern matched both names or neither.

**What was dropped.** Binding a job to every alias that it matched at the start would stop one on `logs-*` whenever a write alias rolls over to an empty index.

**Cost.** One more look through the names for each round. A job on a pattern also fails if it reaches an index whose aliases have all gone to a closed target or source.

**Test.** `SwitchesInARowTest` and `JobAtSwitchesTest`.
