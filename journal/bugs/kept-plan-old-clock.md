# A kept plan collated by the time of an earlier search

**Found by** a review of the code, and shown by its test.

**How it showed.** A phrase suggester's `collate` query with `now` missed a document that was dated before the search.

**Cause.** A plan is kept if its first run did not read the clock. That run had no phrase to collate, so the query was first compiled in a later search, with the plan's own time.

**Fix.** A kept plan that turns out to read the clock is dropped, and its search runs again with a new one. That covers any part that is compiled late, which a rule for `collate` alone would not.

**Cost.** One repeated search for each such plan.

**Test.** `OneViewTest.aKeptPlanThatComesToReadTheClockIsMadeAgain`.
