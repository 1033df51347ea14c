# `YYYY-MM-DD` read 5 March as 5 January, and `yyyy-QQ` every quarter as the first

**Found by.** A lead from an independent comparison with OpenSearch 3.5.

**How it showed.** `2020-03-05` was indexed as 5 January, and the third quarter as 1 January. OpenSearch misreads both too.

**Cause.** `DD` is the day of the year, and overruled the month. A quarter was parsed and not used.

**Fix.** Beside a month, `YYYY` and `DD` are rewritten to `yyyy` and `dd` (`PatternSlips`), which mends printing too. A quarter is its first day.
The first fix changed only parsing, and for every index, which [broke old ones](upgrade-changes-readings.md).

**Cost.** An index of an earlier release keeps its wrong dates, until its documents are loaded into a new one.

**Test.** `DateFormatTest.reads` and `prints`.
