# Two commands misjudged what they had done

**Found by** independent tests of the operator's commands.

**How it showed.** When one answer was lost, `sluice rewind` and `sluice rebuild --switch` did their work and exited with 1. And if its rebuild had been cancelled, `sluice rebuild --switch` began another with the old mapping, and printed just what a good switch prints.

**Cause.** Each sent its request again, and took the refusal of the repeat for the outcome. `rebuild` did not tell a rebuild that it found from one that it began.

**Fix.** After a refused switch, the command asks its task whether it has switched. A rewind that is sent again gets the first one's task, if that is running or made the very index that has the name. The command first has the cluster turn `now-10m` into an instant. `rebuild` says at once when it begins a rebuild, and with which mapping. It cannot refuse: `--switch` with no body is also how one command reindexes under the same mapping. The recipe now gives the body to both commands, so its second builds the right index whatever became of the first.

**Cost.** A rewind lists the jobs' records, and reads those of the last five minutes.

**Test.** `HistoryIT.theManualsRecipeUndoesABadFeedThatEndedInAFailover` repeats its rewind, and `RebuildCommandTest` has the rest.
