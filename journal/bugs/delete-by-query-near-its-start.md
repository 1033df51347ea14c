# A `_delete_by_query` deleted documents written just after it began

**Found by** a review of [the earlier fix](delete-by-query-chose-late.md), which had weakened the manual by 2 s.

**How it showed.** A document was written 2 ms after the request was sent, and refreshed. With the catalog 700 ms slow, or the node paused for 1.2 s, it was deleted in 8 runs of 8 each.

**Cause.** Four slacks: a primary kept its writes' times to the second, a second on the wire was forgiven, a new primary was trusted for 2 s, and a shorter pause than 2 s was not seen.

**Fix.** No clocks are compared, only ages, and each errs on the safe side.

- The primary notes when each checkpoint was published and when its last write was made. It chooses from what was published when the request began, taking the wire to be instant, so it leaves out nothing that is due.
- It replies with the least age of its newest match. The sender accepts that only if it exceeds the request's own age as the reply arrives. Otherwise it asks again, and after five tries answers 503.
- A new primary dates what it inherited by when its copy first served it.
- The kernel says how long the request lay in the socket.

An exact cut is affordable because a write takes longer to publish than a reply takes to travel. The query also waits for the primary's own copy now, which could lag behind a replica.

A wait in the socket of under 20 ms cannot be told from a tick of the kernel's clock, so it counts only toward the request's greatest age. Where the kernel cannot tell, as on other systems than Linux, [the network thread's own ticks](deletion-dated-from-waking.md) give that.

**What remains.** A wait that neither shows, which [a later fix](deletion-after-unseen-pause.md) covers.

Time before the node, as in a proxy, has no fix. Take a deletion that is sent before a write and held up, and one that is sent after the write was acknowledged. The node gets the same bytes at the same instant, and must delete the document in the second case. Only a date from the client could tell them apart, and OpenSearch's clients send none. A range on a date field in the query does that. `known-issues/deletion-held-in-a-proxy.py` shows it.

**Cost.** A 503, which deletes nothing, if the request meets a move or failover and matches a write that the successor had not served when it began. A planned move [passes again](delete-by-query-failed-in-a-move.md).

**Test.** `WriteRouterTest`: `aQueryThatIsHeldUpDoesNotChooseWhatWasWrittenMeanwhile`, which no longer waits 2.5 s before its write, `aPrimaryThatIsYoungerThanAQueryChoosesNothingThatItHasInherited`, whose query is now milliseconds old, `aNewPrimaryChoosesWhatItsCopyServedBeforeTheQueryBegan` and `aQueryWaitsForThePrimarysCopyToOpenWhatIsPublished`. `PausedRouterIT`.
