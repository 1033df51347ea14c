# Dates with week fields were misread when two threads parsed at once

**Found by** an independent test of the fixes to dates.

**How it showed.** Of 30,000 writes of `2026-W10-3`, 364 were indexed as other dates and 169 refused. Searches with `format: YYYY-ww` got 500s and wrong labels,
and a shard stayed red because its replay failed on a date that had been accepted.

**Cause.** Formatters had the locale `und-u-rg-dezzzz`. The JDK resolves that extension through one static `Locale.Builder`, with no lock.

**Fix.** The locale has no language and the region `DE`. It gives the same weeks, and printed the same names for 800 dates.

**Cost.** None. A date that an earlier release misread stays so until its document is indexed again.

**Test.** `DateFormatTest.threadsReadAndPrintWeeksAlike`.
