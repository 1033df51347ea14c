# A stored retention in months refused new indices

**Found by** an independent attempt to break the fixes to stored state.

**How it showed.** After the upgrade, a template with hourly snapshots and a retention of `1M` made each first write to a new index a 400. A feature with an unquoted `{{{name}}}`, stored at level 3, could not be read by 0.6.0. Neither was released.

**Cause.** A stored month now counts as 31 days, which is 744 snapshots where a bucket holds 500. The feature was new syntax with no level.

**Fix.** A stored retention in months keeps 168 snapshots at most. The tag waits for level 4.

**Cost.** Such an index keeps less than a month, though far more than the minute that it kept before.

**Test.** `IndexSettingsTest.monthsThatAnEarlierReleaseStoredKeepThingsForMonthsAndSlowNothingDown`, and `RankingModelTest.aTemplateThatAnOlderNodeCannotReadWaitsForTheLevel`.
