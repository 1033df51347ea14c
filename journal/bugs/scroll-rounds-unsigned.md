# A scroll repeated or skipped hits at one `unsigned_long` (partly open)

**Found by** an independent test of the core. 0.2.0 does the same.

**How it showed.** A page ended on the sort value 9223372036854776000. Ascending, the scroll gave that page for ever. Descending, it ended early.

**Cause.** JavaScript writes the largest `long`, which stands for no value, as that number, so `search_after` reads it as that `long`. A scroll's last hit went through the same code, though no client had touched it.

**Fix.** A scroll takes its hit's values as they are.

**What remains.** A test of this fix showed the same with `search_after`, over indices of different types. There an exact client with that value and a JavaScript client past a document without one send the same request, and need different pages. No reading serves both, and a refusal would break the second, which is far more common. `known-issues/search-after-rounds-unsigned.py` shows it.

**Cost.** None.

**Test.** `FixedViewTest.aPageMayEndOnTheNumberThatJavaScriptWritesForTheLargestLong`.
