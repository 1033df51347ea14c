# An order was dropped if the controller had just fallen silent

**Found by** an independent test of [the fix for orders during an election](order-dropped-in-election.md).

**How it showed.** The controller was paused. A client sent a drain and left after a second. A successor took office, and the node was never drained. A client that stayed got a 503 after 10 s.

**Cause.** No time-out was retried, since the order may still wait at that controller. But here only the call for a ticket had timed out, and no order had been sent.

**Fix.** If the call for a ticket fails and the layout by then names another controller, that one is asked. The order is dated as before, so it gives way to a later one.

**What remains.** An order that times out after it was sent is not repeated, nor one whose controller has no successor after 10 s. Neither has been acknowledged.

**Cost.** None. Such an order still waits 10 s for the silent controller.

**Test.** `OrdersTest.anOrderThatASilentControllerNeverHadGoesToItsSuccessorUnlessItIsOvertaken`.
