# A withdrawn limit on staleness came back after a loss of power

**Found by** an independent check of clients' records against the promises.

**How it showed.** `search.default_max_staleness` was set to `null`, and acknowledged. After a simulated loss of power the earlier `30m` was back, and a stale copy answered.

**Cause.** Each node keeps the setting in a file that was never synced. We had reasoned that losing it only brings back refusals, which is not true of a lost `null`.

**Fix.** The file and its folder are synced before the node answers, also if another exchange brought the same choice first. A file that cannot be written is deleted.

**Cost.** Two syncs on each node for each change.

**Test.** `StalenessSettingTest.aNodeThatKnowsAChoiceStillAnswersOnlyOnceItsDiskHasIt`. No test cuts the power, so the syncs were seen with `strace`.
