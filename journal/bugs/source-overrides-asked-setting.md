# A change to a rebuild's source overrode a setting that the request had given

**Found by** a review of [the passing on of settings](switch-undoes-settings.md).

**How it showed.** A rebuild asked for `refresh_interval: 1s`, which the source had too. Turning refreshes off on the source turned them off on the target.

**Cause.** A setting counted as inherited wherever the two indices agreed.

**Fix.** The target lists what was asked for in a hidden setting, and none of that is passed on.

**Cost.** It needs format version 5, so a rebuild that began at feature level 1 behaves as before.

**Test.** `RebuildOrderTest.aSettingThatWasAskedForStaysEvenIfTheSourceHadTheSame`.
