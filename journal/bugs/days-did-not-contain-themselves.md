# A range of days did not contain itself

**Found by** an independent test of reports.

**How it showed.** A `date_range` from March 1 to 9 was not found by `contains` with the same two days.

**Cause.** A query's `lte` means the last instant of its day, and a document's meant the first.

**Fix.** A document's `lte` and `gt` are read as a query's.

**Cost.** A range that an older release indexed keeps its old end until the document is written again or the index is rebuilt.

**Test.** `CatalogTypesTest.eachTypeFindsWhatItsValuesSay` and `aRangeThatBeginsAfterADayLacksAllOfIt`.
