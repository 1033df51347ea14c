# A large deletion got a 503 just after a write on another connection

This bug is fixed only where one node takes both requests.

**Found by** an independent test of [the fix that caused it](deletion-after-unseen-pause.md).

**How it showed.** A client with a pool of connections wrote a match with `refresh=true`, and then sent a deletion by query of over 40 KB. On a store that is fast enough to publish within 70 ms, it was refused.

**Cause.** The kernel cannot date such a request, and its network thread gives a sign of life only every 50 ms. So it might have been waiting since before the write.

**Fix.** Before a node answers a refresh, or a write that asks for one, its network threads that have clients look at their sockets (`SocketSweeps`). What they read later came later. The answer waits at most 10 ms for them, and a thread that has not looked keeps its doubt.

**What remains.** A node does not hear of a write that another has answered. `known-issues/large-deletion-after-a-write.py` shows that.

**What was dropped.** Ticks that are close enough would cost an idle node about ten times the 3% of a core that they take now. The kernel's stamps on received data give no bound, since it merges queued segments under the later stamp. Telling all nodes of each refresh would cost a message for each.

**Cost.** Up to sixteen threads wake for each such answer, at most once a millisecond.

**Test.** `SocketSweepsTest`. `IntakeTest` and `PausedRouterIT` are unchanged.
