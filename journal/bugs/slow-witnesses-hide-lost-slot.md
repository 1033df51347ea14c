# A lost last slot went unnoticed if its witnesses were slow

**Found by** an independent reading of the journal against the promises, which spoke only of witnesses that are gone.

**How it showed.** In the simulator, the store lost a log's last slot, its writer died, and both other witnesses paused for 5 s. The successor sealed the log at the lost slot, and served without its acknowledged write.

**Cause.** A takeover gave each witness one call of 0.5 s, and took silence for no knowledge. It did not ask a witness that had been counted out, which takes 2 s.

**Fix.** It asks a live witness again until that answers, refuses the connection or is counted out. If nobody knows of the log and both usual witnesses are counted out, it asks those too. After 8 s a witness counts as gone. The writer's own node still gets 0.5 s: a failover for a node that others cannot reach would otherwise always wait the 8 s.

We first waited 10 s. A controller that cannot call out gives itself every primary and then reaches no witness, so writes resumed later than `SignsOfLifeTest` allows.

**What remains.** [A later fix](blank-witness-hides-slow-one.md) asks absent witnesses in more cases. The loss is still missed if [no witness that heard of the slot can answer](lost-last-slot.md), or the only one that does had missed the last notes.

**Cost.** A failover waits up to 8 s while the successor cannot reach a witness that the controller can, or the writer and both witnesses are silent at once. Otherwise a witness that fell silent with the writer holds it up until it is counted out.

**Test.** `FailedPrimaryTest.aTakeoverWaitsForSlowWitnessesOfALostSlot`. `model/witnesses.pml` already lets an answer come at any moment or never.
