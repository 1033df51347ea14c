# Of two abandoned orders a few milliseconds apart, the later was dropped

**Found by** an independent test of [the fix that caused it](order-dropped-on-disconnect.md).

**How it showed.** A drain and its end were sent 3 ms apart, and both clients closed at once. The node stayed draining. From 10 ms apart it did not.

**Cause.** An abandoned order's age is known only to a tick of the kernel's clock and a round trip. In doubt it gave way, even to an order that nobody had been answered for.

**Fix.** A ticket says whether its client is known to have left, and when which node read the request. Between two such orders a doubt goes to the one read last: exactly if one node read both, and otherwise to a round trip. An order that may have been acknowledged keeps the benefit of the doubt, since undoing it is [the worse bug](paused-drain-undoes-its-end.md). The controller keeps the last order of each kind, so that an abandoned one in between does not hide it.

**Cost.** A node's name and 8 bytes in such a ticket.

**Test.** Since 0.4.0 [such an order may be dropped](../successors-of-deleted-tests.md). `ElectionTest.anOrderThatWasHeldUpUndoesNoLaterOne` shows that it undoes no later one.
