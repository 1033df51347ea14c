# What was left behind could not be exported, or was seen twice

**Found by** an independent test of regions.

**How it showed.** The command failed for a closed index and for a `max_result_window` of 500, and the fenced index refused the cure. While it ran, a search of all indices found each document twice, and a rule for `*` kept its scratch index for good.

**Cause.** Its pages had a fixed size, a fence blocked every setting, and the scratch index was an ordinary one.

**Fix.** Pages fit the index. One that was fenced by force takes changes of settings, and the command opens it. No wildcard reads an index whose name starts with `.sluice-scratch-`, and no rule follows it. `sluice export` reads a fenced index too.

**Cost.** None.

**Test.** `RegionsIT.theFileKeepsVersionsAndLaterUpdatesAndGoesIntoNoReplacedIndex` and `aWildcardReadsNoScratchIndex`.
