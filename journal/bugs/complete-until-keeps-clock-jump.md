# `complete_until` kept a jump of the clock

**Found by** an independent test of the project's own leads.

**How it showed.** The follower's clock was a day ahead for six seconds. A later forced promotion claimed every write until the next day.

**Cause.** The instant was the highest that any importer had ever stored.

**Fix.** It is worked out from the age of the last proof, by the clock as it is now. A stored one is corrected and published again when the clock is set back, and counts as unknown if it lies in the future. The node that promotes takes off what another node's clock is ahead of its own.

**Cost.** One checkpoint for each followed shard after such a jump.

**Test.** `RegionRecoveryTest.aClockThatWasAheadLeavesNoTraceInAForcedPromotion`.
