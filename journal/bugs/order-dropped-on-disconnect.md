# A drain whose client disconnected was dropped

**Found by** an independent test of [the fix for a paused drain](paused-drain-undoes-its-end.md), which had caused it.

**How it showed.** With no fault and no other order, 23 of 24 drains were dropped whose client closed the connection right after sending.

**Cause.** An order whose client had left before its ticket came was given up, whether or not there was a later order to protect.

**Fix.** A ticket has the time on the controller's clock. If the client has left, the sender dates it back by the request's least and greatest age, which include its wait in the socket. The controller applies the order if it is certainly younger than the last one for the same node or shard, and than the controller's term. Clocks of different nodes are never compared.

After a pause of 0.2 s, 2 of 15 abandoned drains still undid their end. A ticket can arrive before the node has read the close, so the node now asks the kernel whether the client has closed.

**Cost.** One more call for such an order, and 16 bytes in a ticket. An order that met a change of controller [needed a second fix](order-dropped-in-election.md).

**Test.** Since 0.4.0 [such an order may be dropped](../successors-of-deleted-tests.md). `ElectionTest.anOrderThatWasHeldUpUndoesNoLaterOne` shows that it undoes no later one.
