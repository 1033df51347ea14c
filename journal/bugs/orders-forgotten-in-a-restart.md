# Moves and drains were forgotten in a restart of the whole cluster

**Found by** a reading of the manual, which admitted it.

**How it showed.** After all nodes had restarted, a drained node held copies again, and moved primaries were back on their group's writer.

**Cause.** Orders lived only in the layout, which is in the nodes' memory.

**Fix.** The roll in the bucket has them (`Orders`), and an order is acknowledged once it does. The first controller makes a layout of them, with absent nodes and
unplaced shards, so they reach its successors and expire by the rules that there were. The roll has the goal that the operator's last move left, and not the present
one: stopping the nodes hands primaries over, which would have spoilt it.

A cluster whose nodes were all being drained had no group, so a new shard got no primary. A single drained node would now have restarted into that. Such nodes keep their seats.

**Cost.** An order waits for one more write to the store, and gets a 503 while the store is down. After a restart without a node that a move names, the first placement waits 15 s.

**Test.** `OrdersIT`, `PlacementTest.aNewShardGetsAPrimaryWhileEveryNodeIsBeingDrained`.
