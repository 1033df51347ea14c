# An order was dropped if the controller had just fallen silent (open)

**Found by** an independent test of [the fix for orders during an election](order-dropped-in-election.md).

**How it showed.** The controller was paused. A client sent a drain and left after a second. A successor took office, and the node was never drained. A client that stayed got a 503 after 10 s. 0.2.0 drops it too.

**Cause.** No time-out is retried, since the order may still wait at that controller. But here only the call for a ticket had timed out, and no order had been sent.

**A fix that was undone.** The successor was asked if the call for a ticket failed. An independent test then showed such a drain, 10 s late, undoing an acknowledged move to its node: a drain is dated only against orders for the same node, and a move against those for the same shard. That is worse than dropping an order that nobody acknowledged. A full fix must also date a move against its target's drains.

**Not built.** [A stamp in the roll for every subject](../stalls-that-stay.md) changes a stored format and the protocol of orders, for an order that nobody acknowledged.

**Test.** `ElectionTest.anOrderIsDroppedIfItsClientLeavesWhileTheControllerIsSilent`.
