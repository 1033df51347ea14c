# A pattern or a switch changed an alias of another team's index

**Found by** an independent test of keys and the audit log, and an independent review of release 0.6.0.

**How it showed.** A key removed by a pattern an alias that it could not remove by name, and so sent its writes to another team. A rebuild's switch took over an alias that an admin had made since the rebuild began.

**Cause.** The request's words were checked, once.

**Fix.** `Effects` judges the difference between the two catalogs. A job stores its sender's rights, and a switch needs both those and its own sender's. See [checking effects](../checking-effects.md).

**Cost.** A team can no longer switch a rebuild whose source has an alias that is not wholly its own. A job's record has its rights from feature level 4.

**Test.** `EffectsTest`, `AccessIT.noChangeReachesAnAliasOfAnotherTeamsIndex` and `JobServiceTest.aLaterRunnerChangesTheCatalogOnlyWithinItsSendersRights`.
