# A move that had begun got a 400

**Found by** the case `known-issues/slow-hand-over`, whose moves each make the controller pass its office on.

**How it showed.** A valid move of a primary got "already has a copy of that shard". The logs showed that the primary had moved all the same, and that it went back six seconds later.

**Cause.** A controller acts on an order before the roll has it. This one had just been deposed, so it began the hand-over and could not store the order. Its successor took the layout with the new
primary from the nodes, and the shard's previous order from the roll. The sender then repeated the order. A repeat was recognized only by its goal, so this one read as moving a replica onto the primary's node.
Moves to a node without a copy failed likewise.

**Fix.** A repeated order that finds its copy or primary already on the new node sets the goal again.

**Not built.** Storing an order before acting on it would also spare the short move back, but needs a planner that can hold a change aside. A stamp on the roll's orders would let the successor keep the newer layout, but changes a stored format.

**Test.** `InterruptedMovesTest`, for three kinds of move at several stages. The case had been changed to count any failed request as its known issue, which hid this bug. It now counts only timeouts, 429, 503, and a refusal after the cluster has blamed a node.
