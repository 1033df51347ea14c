# Pages of a `composite` repeated a bucket for ever

**Found by** an independent test of searches.

**How it showed.** With a time zone and a `format` without an offset, the second 02:00 of the night when clocks go back was read as the first.

**Cause.** `after_key` was formatted, and nothing checked that it reads back as the same key.

**Fix.** If it does not, `after_key` has the number, which `after` has always taken. The buckets' own keys stay formatted.

**Cost.** One parse for each page.

**Test.** `CompositePagesTest.pagesGoOnPastKeysThatAFormatShowsAlike`.
