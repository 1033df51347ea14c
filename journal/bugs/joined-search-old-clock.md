# A search with `now` could get the answer of an earlier one

**Found by** an independent test of the clients, by reading. It was not shown on real processes.

**How it showed.** In a unit test, a search that joined an equal one under way got its answer, though that one had read the clock. An offer that ended in between would still be shown.

**Cause.** Only finished results were tested for having read the clock.

**Fix.** The later search then runs by itself, on the views that it took.

**Cost.** Such a search first waits for the other.

**Test.** `ResultsTest.aSearchThatReadTheClockAnswersNoLaterOne`.
