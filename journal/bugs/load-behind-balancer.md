# Behind a balancer, a try that `load` had given up overwrote a later line

**Found by** reading the fix for [a try in doubt](load-try-in-doubt.md).

**How it showed.** A balancer passed a bulk to a paused node and closed the client's connection. `load` waited its 35 s and exited with 0. The node
then woke and applied the bulk, over the later line.

**Cause.** After a broken connection `load` asks the same address for a sign of life, and the balancer lets a healthy node answer. The paused node
counted its 30 s from when it read the request, however long that had lain in the socket. The later batches of a large bulk each had 30 s of their own, too.

**Fix.** In the node, so it serves every client. `Standstills` notices a gap of over 2 s in the process's own running. A request whose headers are read within 3 s of running after it carries that gap, and any later one, as its `Arrival`.
Each batch of writes has that much less than its 30 s, and one with no time left gets a 503 that says it was not saved. An admin's change is refused in the same way, or a `DELETE` that was given up could remove the index's successor.

**What failed.** We first looked for a fix in the command, and found none. An unconditional write cannot be fenced afterwards. A deadline in the request would rest on
the nodes' clocks agreeing. Failing every load that meets a broken connection would end those that a killed node leaves unharmed.

Our first fix asked about the pause as each batch was sent. An independent test held the woken node's link to the store for 3.8 s: the write waited for the catalog, and the pause was forgotten by then. Another showed that a refused write still created its index, which it now does not.

**Cost.** For 3 s after a pause of over 30 s, changes through that node get a 503.

**What it rests on.** The node must read the waiting request's headers within those 3 s, and its monotonic clock must count the pause. A call that was already being
written to a primary [has a deadline of its own](write-held-on-a-link.md).

**Test.** `WriteRouterTest.aWriteThatMayHaveOutwaitedItsHoldInAPausedNodeIsNotSent`, `StandstillsTest` and `PausedRouterIT`.
