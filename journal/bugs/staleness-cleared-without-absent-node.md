# Clearing the default staleness was acknowledged without a cut-off node

**Found by** an independent test of outages.

**How it showed.** `search.default_max_staleness` was set to `null` with `"acknowledged": true`, and a cut-off node went on giving old answers.

**Cause.** Only live nodes were told and counted. No lease can end this setting, since it is meant for nodes that have lost everything else.

**Fix.** Absent nodes are told too, and the change is acknowledged only if all confirm it.

**Cost.** While a node is down the answer is `"acknowledged": false`, though every running node has the setting.

**Test.** `StalenessSettingTest`.
