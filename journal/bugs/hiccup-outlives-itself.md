# Three seconds of store errors counted for minutes

**Found by** an independent test of merge waves.

**How it showed.** After a hiccup, a replica's download of a merged segment went on at its old speed. Yet the merge went ahead without it a minute later, and it refused searches. After a hiccup in an upload, health blamed the store until the last part was stored, and `_forcemerge` got a 503.

**Cause.** A request's run of failures ended only with the request. A large transfer's stripes or parts share two streams, so in a hiccup each fails three times, and then waits its turn with that record.

**Fix.** `FailureStreak.isPresent`: a bulk request's failures count for 3 s after the last, since one that is still being refused fails again at once. If the last try stalled, they count until its own transfer moves bytes, or those that it waits behind do. We first went by bytes alone. But an upload tells of its bytes only at a part's end, so health still blamed the store for 10 s. A replica's own bytes always count as progress, and so does warming the segment.

**Cost.** One small object for each job of store requests.

**Tests.** `StuckWorkTest.aHiccupIsForgottenAsSoonAsBytesMoveAgain` and `aSlowUploadAfterAHiccupIsNoFailure`.
