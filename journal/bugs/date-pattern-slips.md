# `YYYY-MM-DD` read 5 March as 5 January, and `yyyy-QQ` every quarter as the first

**Found by.** A lead from an independent comparison with OpenSearch 3.5.

**How it showed.** `2020-03-05` was indexed as 5 January, and the third quarter as 1 January. OpenSearch misreads both too.

**Cause.** `DD` is the day of the year, and overruled the month. A quarter was parsed and not used.

**Fix.** Beside a month that has such a day, `DD` is the day of that month. A quarter is its first day. No text that was accepted is refused, so every
log still replays. Refusing the pattern in new mappings was considered, but would have left existing indices to go on storing wrong dates.

**Cost.** Documents indexed before keep their wrong dates, until they are loaded into a new index.

**Test.** Three cases of `DateFormatTest.reads`, which fail without the fix.
