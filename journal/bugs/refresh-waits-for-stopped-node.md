# A refresh waited 10 s for a node that had stopped as planned

**Found by** an independent test of the operator's tools.

**How it showed.** After a replica's node stopped, a write with `refresh=true` or `wait_for` took 9 to 11 s. 0.2.0 does the same.

**Cause.** A refresh promises that every copy has the write or refuses. A writer could not tell a stopped node from one that is cut off and still serves, so it waited until any proof had run out.

**Fix.** As its last step, a node stops serving and says farewell to its writers. Each stores a head that does not list it, and only then asks it whether it is still the only process with its name. If so, any later process starts from a later read of the head, which proves nothing for it. It is not waited for until a head lists it again (`Farewells`).

**What would not do.** A farewell alone says nothing of the node's next process, which may prove an older checkpoint without reaching the writer. A refused connection is also what a firewall gives.

**What still waits.** A node that is killed or cut off, or stops with no controller, is a silent copy, as the promise says. So is one whose farewell takes over 3 s, or whose shard changes its primary in the next 10 s.

**Cost.** Two new calls between nodes, and up to 3 s more for a stop.

**Test.** `FarewellTest`, `PlannedStopIT`, and two more broken variants of `model/copies.pml`.
