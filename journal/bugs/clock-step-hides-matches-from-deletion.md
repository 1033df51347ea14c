# A deletion by query missed matches when its node's clock stepped forward

**Found by** an independent test of the fixes to pauses.

**How it showed.** A node's wall clock stepped 1 s ahead while it parsed a `_delete_by_query`. The answer was a 200 with a total of 0, and a match that had been searchable for 200 ms stayed.

**Cause.** A primary picks its checkpoint by a request's least age, which [must take the monotonic clock](suspended-machine-saw-no-pause.md). The endpoint added its own time to both bounds by whichever clock showed more.

**Fix.** It uses `Age.plusTimeSince`, as a delivery does. The method that added one number to both bounds is gone.

**Cost.** None in speed or format.

**Test.** `DeliveryTest.whatOnlyTheWallClockShowsMayOrMayNotHaveAgedARequest` covers the sum. No test in the suite steps a clock under the endpoint.
