# A retention of `1M` deleted snapshots after a minute

**Found by** an independent test of relevance features.

**How it showed.** `index.snapshot.retention: "1M"` got a 200, and the index's snapshots were gone about a minute later. `history.retention`, `gc_deletes`, a key's `expiration` and the `pivot` of `distance_feature` took it the same way.

**Cause.** The one reader of durations lowered the case of the whole text. `M` is a month in date math, so users write it.

**Fix.** A duration in `M` gets a 400, as in OpenSearch. Indices, snapshots and templates that already store one must still open, and nothing says which unit their author meant. So each is read in the way that loses nothing: a retention as months of 31 days, and an interval as minutes, as it has run so far. Stored templates are no longer put through the checks of new input, and the limit on a schedule's snapshots is checked only when the schedule changes.

**Cost.** Whoever wrote `30M` for half an hour keeps 30 months until the setting is changed.

**Test.** `IndexSettingsTest.monthsAreRefusedAndNotReadAsMinutes`, and the test after it.
