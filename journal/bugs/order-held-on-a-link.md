# A drain that waited on a cut link undid its own end

**Found by** a lead from an independent test of the core, and shown on real processes.

**How it showed.** The link from one node to the controller passed no bytes. A drain through that node got a 503, and the operator ended it through another, which was acknowledged. When the link healed, the node was drained and emptied. A move could come late in the same way.

**Cause.** The controller applied orders as they arrived.

**Fix.** A sender first draws a numbered ticket from the controller (`OrderTickets`). An order is turned away if one with a later ticket has been applied to the same node or shard, or if the controller has changed. A sender that still waits draws another.

A deadline, as [writes have](write-held-on-a-link.md), would not do: an order whose connection breaks is sent again at once, and its first try may arrive after the acknowledgment and well before the deadline.

**Cost.** One more call between nodes for each order.

**Test.** `ElectionTest.anOrderThatWasHeldUpUndoesNoLaterOne`, `SuccessionTest.aMoveThatWasHeldUpForAWholeTermIsNotMade` and `SuccessionTest.anOrderThatWasOvertakenIsSentAgainWhileItsSenderWaits`.
