# Followers and new indices passed the limits on shards, aliases and schedules

**Found by** a review of the causes of earlier bugs, and an independent test of the operator's tools.

**How it showed.** A rule of `_autofollow` gave one node 1,100 shards. New indices could have schedules that together kept more than 500 snapshots.

**Cause.** Each limit was checked by some of the callers that change the catalog: shards by those that went through `IndexLifecycle`, aliases by `_aliases`, and schedules by a change of settings and a rebuild.

**Fix.** All three are in [one list of rules](../catalog-rules.md). A rule of `_autofollow` leaves out an index that does not fit. A follower whose leader's change does not fit is paused with the reason, and the others go on.

**Cost.** A rebuild's target counts its schedule from its start, so a change of settings may be refused that was taken before, and then failed the switch.

**Test.** `CatalogRulesTest`, `CatalogRulesIT.noNewIndexTakesTheSchedulesPastTheirLimit`, and `MirrorTest.aFollowerWhoseChangeDoesNotFitIsPausedAlone`.
