# A reindex reported copies that its alias did not show

**Found by** a seed of `JobAtSwitchesTest`, once that drew reindexes too.

**How it showed.** A round of copies was on its way to an alias. A rebuild switched, and the alias was moved back by hand, so the old index took the round. The alias was then moved to the target again. The job went on there and reported success.

**Cause.** A reindex [notes the targets that miss its copies](switch-stops-more-jobs.md) when it prepares a round. This round was prepared before the switch.

**Fix.** The switch notes the catalog's version. The old index refuses writes through an alias that were addressed by that version or an earlier one, so they are prepared again. The job also saves what it has noted before it sends the round.

**Cost.** One number in a setting of format version 5, and one look-up in a map for each batch. A client's write that such a refusal meets is sent again by its node.

**Test.** `JobAtSwitchesTest.aReindexStopsAtATargetThatMissedARoundWhichWasUnderWayAtTheSwitch`.
