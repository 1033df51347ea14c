# A cancellation or a new rate could land after its request's 30 s

**Found by** reading the code.

**How it showed.** It was not seen on a cluster.

**Cause.** Each job got 30 s of its own, counted from when its turn came. So a late `_rethrottle` could undo a newer one.

**Fix.** Both go by their request's deadline.

**Cost.** None.

**Test.** `JobServiceTest.aJobIsNotCancelledOnceThatRequestsTimeHasRunOut`.
