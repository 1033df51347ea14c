# An order is dropped if its client disconnects while the controller changes (open)

**Found by** the developer of [the fix for dropped orders](order-dropped-on-disconnect.md). It is what remains of that bug.

**How it shows.** The controller is killed. A client sends a drain and closes the connection after 0.1 s, with no answer. The node is never drained.

**Cause.** A new controller does not know when its predecessors applied their orders. It turns away an abandoned order that is older than its term, which might undo one of them.

**Fix.** Dating tickets back works only within one term. Across terms the layout and the roll would have to carry the age of each node's and shard's last order, which has not been tried. Wait for the answer, or repeat the order.

**Test.** `known-issues/order-dropped-in-election.py`.
