# A node whose machine was suspended carried out requests that had been given up

**Found by** an independent record of the core under faults.

**How it showed.** A node stood still for 45 s, and its monotonic clock with it. It then wrote an old price over a newer one, and deleted an index that had been created again.

**Cause.** Proofs and leases read both clocks, but the watch for pauses read only the monotonic one. [One deadline for each request](given-up-writes-land-late.md) cured the first script. But the kernel's clock stops in a real suspension too, and the request comes only on waking, as a retransmission. Sent that way, the `DELETE` still took the new index.

**Fix.** An age that must not be too small takes whichever clock shows more, and one that must not be too large takes the monotonic clock.

| Place | What a suspension could do |
|---|---|
| `Standstills` | Hide a pause |
| A job's writes, which have no request's deadline | Have one sent again after its primary had forgotten it |
| The greatest age of a deletion by query | Let it take newer documents |
| When a primary published each checkpoint | Let such a deletion miss older documents |

The last three were found by reading. Expiry and cleanup stay on the monotonic clock, where a suspension only delays them.

Our first version took every forward step of the wall clock for a suspension, and so refused a change of settings in a script about wrong clocks. On Linux the time since boot now tells them apart. A hypervisor that stops that clock too, and has the wall clock set later, is not noticed.

**Cost.** On other systems, after a step of over 2 s the node refuses new jobs and orders for 3 s, and after one of over 30 s writes too, each with a 503.

**Test.** `StandstillsTest.aSuspensionCountsThoughTheMonotonicClockStoodStillToo`, `DeliveryTest.aWriteIsNotSentAgainOnceASuspensionHasUsedUpItsTime` and `WriteTimesTest.aQueryThatWaitedOutASuspensionOfThePrimaryIsDueWhatWasPublishedBeforeIt`.
