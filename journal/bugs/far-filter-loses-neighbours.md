# A filter far from a vector query lost most neighbours

**Found** by `sluice bench vectors`, before any release. With a filter on a department other than the query's, recall was 0.43. Measured on merged segments alone, it had been 0.99.

**Cause.** A search went on until it was three times as deep as its neighbours so far. Updates make small segments, which are read whole, and their few matches filled the page at
depth 0. So the large segments stopped after their first lists, in which nothing passed the filter. Deleting everything near a query did the same.

**Fix.** A list counts towards a segment's depth only as far as its members are eligible, which a sample of them tells.

**Test.** `NearestSearchTest.aSegmentGoesOnUntilItHasSeenEligibleDocuments`.
