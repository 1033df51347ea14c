# A clone that its client had given up came after its deletion

**Found by** an independent test of late work.

**How it showed.** The store held a node's write of the catalog. The client gave its `_clone` up and deleted the target through another node. The index then appeared with its alias, through which searches found each document twice. A rebuild's target came late in the same way.

**Cause.** These are jobs, and a job tried the catalog again with no thought of its client.

**Fix.** The first runner of a clone, rewind, rebuild, split or shrink has a restore's guard, `Overtaking`. If its client left unanswered and the catalog has had another change, it ends and creates nothing. That guard always allowed one change for a restore's own start, so one deletion could also pass for it while the restore's last write was held. It now allows that only once.

**What remained.** A job goes on if its node dies, and the next runner cannot tell whether the client was answered. So a deletion now [stops the jobs of its name](resumed-clone-comes-late.md).

**Cost.** Any other change of the catalog drops a clone whose client has left before its index exists. A client of a node that stood still for over 2 s may get a 503 for the same reason.

**Test.** `OvertakingTest`, `HistoryIT.aTargetThatWasGivenUpDoesNotComeAfterItsDeletion`.
