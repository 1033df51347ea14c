# A rebuild's target was snapshotted and rewound while half built

**Found by** rebuilding an index that had a history and scheduled snapshots.

**How it showed.** The target's snapshot for the day said `SUCCESS`, and held 359 of 5,000 documents. A rewind of the alias to an instant before the switch answered 200, with 1,558.

**Cause.** The target inherits the source's settings, and both took effect when it was created.

**Fix.** Both wait for the switch. The switch gives a target with a retention a new definition, so its history begins as if the retention had just been set, even on an idle shard. The copied documents are no longer kept a second time in chapters.

**Test.** `HistoryIT`.
