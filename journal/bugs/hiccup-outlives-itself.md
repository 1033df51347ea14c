# Three seconds of store errors counted for minutes

**Found by** an independent test of merge waves.

**How it showed.** After a hiccup, a replica's download of a merged segment went on at its old speed. Yet the merge went ahead without it a minute later, and it refused searches. After a hiccup in an upload, health blamed the store until the last part was stored, and `_forcemerge` got a 503.

**Cause.** A request's run of failures ended only with the request. A large transfer's stripes or parts share two streams, so in a hiccup each fails three times, and then waits its turn with that record.

**Fix.** `FailureStreak.isPresent`: a bulk request whose last failure is 3 s old is in no trouble if its own transfer has moved bytes since, or if it waits behind others that have. A try that is under way counts only if the last one stalled, since an upload tells of its bytes only at its end. A request that keeps failing has a recent failure, so others' success cannot hide it. A replica's own bytes always count as progress, and so does warming the segment.

**Cost.** One small object for each job of store requests.

**Tests.** `StuckWorkTest.aHiccupIsForgottenAsSoonAsBytesMoveAgain` and `aSlowUploadAfterAHiccupIsNoFailure`.
