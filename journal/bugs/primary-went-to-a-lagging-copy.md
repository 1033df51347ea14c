# A move or failover gave the primary to a copy that lacked a large merge

**Found by** an independent test of recorded histories.

**How it showed.** A merge was published while a new copy loaded. The copy became the primary, and writes failed until it had fetched the merge, while current copies stood by.

**Cause.** The planner asked only whether a copy serves, which it does for 10 s on the proof of an old checkpoint.

**Fix.** A failover and the choice of a writer prefer copies that keep up. A hand-over waits until its successor keeps up and the primary reports no backlog: no large merge under way, and no large checkpoint so recent that a copy's lag would not show yet. After 12 s of unbroken service by the successor it goes ahead anyway, so that a load cannot stop a drain.

**Cost.** A hand-over, and so a SIGTERM, can start up to 12 s later under load. Writes go on meanwhile. A failover in the first 1.5 s after such a merge [could still choose the lagging copy](failover-just-after-a-merge.md).

**Test.** `InterruptedMovesTest`: `aHandOverWaitsUntilItCanBeBrief`, `aFailoverPassesOverAReplicaThatLags`.
