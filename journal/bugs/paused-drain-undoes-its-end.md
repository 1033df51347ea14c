# A drain that waited in a paused node undid its own end

**Found by** an independent test of [the fix for a held order](order-held-on-a-link.md).

**How it showed.** A drain lay in a paused node for 17 s, and its client gave up. The operator drained elsewhere and ended the drain. The node woke, and the target was emptied again.

**Cause.** A ticket says when it was drawn, and an order could draw one long after its client had gone: once its node woke, once a slow link let the call through, or after it had been overtaken.

**Fix.** A ticket counts as new only if the client still waits when it arrives, and the node has not stood still since the request came. Whatever the operator orders after giving up then has a later ticket. Any other ticket is [dated back](order-dropped-on-disconnect.md). An order that may have lain in a paused node's socket is refused at once.

**Cost.** For 3 s after a pause of over 2 s, drains and reroutes through that node get a 503.

**What it rests on.** The node sees the connection close. A proxy that keeps its own open hides that. After a pause of under 2 s, a node that is not on Linux must read the close before the ticket arrives.

**Test.** `PausedRouterIT.aDrainThatWaitedOutAPauseDoesNotUndoItsEnd` and `ElectionTest.anOrderThatWasHeldUpUndoesNoLaterOne`.
