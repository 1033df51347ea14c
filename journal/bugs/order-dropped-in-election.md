# An order was dropped if its client disconnected while the controller changed (partly open)

**Found by** the developer of [the fix for dropped orders](order-dropped-on-disconnect.md). It was what remained of that bug.

**How it showed.** The controller was killed. A client sent a drain and closed the connection after 0.1 s, with no answer. The node was never drained.

**Cause.** A new controller did not know when its predecessors had applied their orders. It turned away any abandoned order that was older than its term, which might have undone one of them.

**Fix.** For each node and shard, the layout says which layout took its last order, even one that changed nothing. Every node notes on its own clock when it first sees that change. As controller, it applies an abandoned order that is younger than that time for the same subject. Clocks of different nodes are still never compared.

A successor that started after the order was given, or heard of the subject's previous order only after it, cannot tell which came first, and still turns it away.

**Cost.** An entry in the layout for each node name and living shard that has had an order. An order that changes nothing now makes a new layout too.

**Test.** Since 0.4.0 [such an order may be dropped](../successors-of-deleted-tests.md). `ElectionTest.anOrderThatWasHeldUpUndoesNoLaterOne` shows that it undoes no later one.
