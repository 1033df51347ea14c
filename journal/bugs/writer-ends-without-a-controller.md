# A writer that ended while there was no controller stayed down

**Found by** the work on [deletions without a controller](deletion-without-a-controller.md), and then shown on real processes.

**How it showed.** The coordinator and the controller were down. A writer was paused while one of its indices was deleted, so it was sealed. It woke, and its other index took no write for as long as there was no controller.

**Cause.** An order to take a shard is void once the owner's term is higher than the one that it names, also if the node won that term itself. Only a controller could repeat it.

**Fix.** After 3 s, a node whose roll shows no controller and does not count it out lets its last order stand against the term that it won. It reads the owner record first, so it never takes back a shard that another node has. This is an ordinary takeover, which is safe whoever orders it. The same goes for a single primary that fails.

**Cost.** None with a controller. A shard whose node is gone still needs one.

**Test.** `NodeStandingTest`.
