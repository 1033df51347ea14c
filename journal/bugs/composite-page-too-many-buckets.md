# A composite page of ten buckets was refused for too many buckets

**Found by** an independent test of searches against OpenSearch.

**How it showed.** The latest ten of many orders, loaded with rising numbers, got a 400 `too_many_buckets_exception`.

**Cause.** Each new key pushed another off the page, and the dropped bucket's memory stayed charged to the search.

**Fix.** Each bucket of a composite has its own account, which also takes what its sub-aggregations charge later, and gives it all back when the bucket is dropped. The composite's memory of where keys went had kept such buckets alive and filled them, so it now lets them go too.

**Cost.** One more small object and one more uncontended lock for each bucket.

**Test.** `CompositePagesTest.bucketsThatArePushedOffThePageGiveTheirRoomBack`.
