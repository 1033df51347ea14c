# A `_delete_by_query` that was held up deleted documents written since it began

**Found by** an independent test of the core.

**How it showed.** The link from the node that took the request to the primary was cut for 8 s. A document was created through another node 6 s after the start, and the run deleted it.

**Cause.** The query ran on whatever was published when it reached the primary, after up to 30 s of retries and queueing.

**Fix.** A primary keeps the time of its writes, to the second, for two minutes. The query carries its age, and matches that were written later are left out. Time on the wire is in no
age, so the reply says what age the primary assumed, and the sender asks again if that is over a second short.

**What we first thought.** That it was no bug, since a request can also be held up before it reaches the cluster. But a client that times out and reloads its documents would lose them, and the manual promised otherwise.
Cutting off by the reply's arrival instead would have spared documents that did match at the start.

**What an independent test of the fix found.** A new primary does not know when the writes that it replays were made, so a query that reached only the successor still deleted newer ones. It now gets a 503
if that primary began over 2 s after it. And a query that had lain in a paused node's socket counted its age from when it was read. Taking the pause for its age would spare documents that a new request must delete, so it gets a 503 too.

**Cost.** Those 503s, which delete nothing and can be repeated. `sluice check` refused the new type, `node_paused_exception`, until it was added to its list of those in the manual. It is still a violation for a get, a search or a document's write.

The slack of about 2 s that this left [was closed later](delete-by-query-near-its-start.md).

**Test.** `WriteRouterTest.aQueryThatIsHeldUpDoesNotChooseWhatWasWrittenMeanwhile` and `aPrimaryThatIsYoungerThanAQueryChoosesNothingThatItHasInherited`, and `PausedRouterIT`.
