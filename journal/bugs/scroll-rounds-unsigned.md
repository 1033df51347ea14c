# A scroll repeated or skipped hits at one `unsigned_long`

**Found by** an independent test of the core. 0.2.0 does the same.

**How it showed.** A page ended on the sort value 9223372036854776000. Ascending, the scroll gave that page for ever. Descending, it ended early.

**Cause.** JavaScript writes the largest `long`, which stands for no value, as that number, so `search_after` reads it as that `long`. A scroll's last hit went through the same code, though no client had touched it.

**Fix.** A scroll takes its hit's values as they are.

**Second fix.** `search_after` did the same over indices of different types. An exact client with that value and a JavaScript client past a document without one sent the same request, and
we concluded that nothing could serve both. No *reading* can, but the value can be [shown in another form](../paging-over-mixed-types.md#rounded-extremes).

**Cost.** None.

**Test.** `FixedViewTest.aPageMayEndOnTheNumberThatJavaScriptWritesForTheLargestLong` and `MixedSortIT.aValueThatARoundedExtremeCouldBeTakenForHasItsOwnPlace`.
