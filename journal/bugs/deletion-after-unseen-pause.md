# A large `_delete_by_query` took a newer document after a pause too short to notice

**Found by** the project's CI, where `PausedRouterIT` failed once after it had passed in every local run. An independent test of late work found the pipelined form.

**How it showed.** A node was paused while a deletion of 200 KB lay in its socket. A match was written through another node, and the first was resumed. The deletion took that match. So did a small one behind a large request, or one that an empty line followed later.

**Cause.** The test was right. [The last fix](deletion-dated-from-waking.md) doubted such a request's date only if something showed a pause: a late tick, or a silent socket. A thread without clients ticks every 500 ms, so a shorter pause left no late tick. And a full socket receives the rest as soon as it is read, so it never seems silent. The test passed whenever its pause happened to span a tick. Bytes that made no whole request were not seen at all.

**Fix.** A request that the kernel cannot date is taken to be as old as it could be, with no need for evidence: it may have come just after the network thread's last sign of life. To keep that from refusing plain use, one that is not pipelined is known to be younger than its connection, and than the last answer on it. The decoder now reports any byte after a request's end, and a request that comes before its predecessor's answer counts as pipelined.

We first meant to ask the kernel before each read, while the socket is still full. A delayed acknowledgment or a probe of the window lets more bytes in during the pause, so that date is no bound either. We did not build it.

**What remains.** A client that pipelines a large request is taken for one that waited, if the earlier answer leaves between the node's waking and its first read. On systems other than Linux, a connection counts from when it was accepted, unless a tick was late.

**Cost.** A 503 that deletes nothing, if a match was written through another connection within 70 ms before such a request (520 ms on a thread's first connection, for its first half second). Sending it again succeeds. One system call for each connection, and four readings of the clocks for each request.

**Test.** `IntakeTest.aRequestIsNeverOlderThanItsGreatestAge` stops the threads for 100 ms, and five of its six cases fail without the fix. `aLargeRequestIsYoungerThanTheAnswerThatItsClientWaitedFor` holds the other bound. `PausedRouterIT` is unchanged.
