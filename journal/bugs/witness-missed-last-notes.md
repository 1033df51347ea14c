# A witness that had missed the last notes hid one that was slow

**Found by** a reading of [the fix before](counted-out-witness-hides-slow-one.md), and shown in the simulator.

**How it showed.** A writer could not reach one of its witnesses. The store lost its last slot, it died, and the other witness paused for 2 s. The first witness took the shard, and served without the acknowledged write.

**Cause.** To that witness, this looks the same as an idle writer in a zone that has gone, where the failover must not wait. Only the writer can tell the two apart, and it never looked at the answers to its notes.

**Fix.** A slot is acknowledged once the witnesses have confirmed it. If one has not within 50 ms, the writer stores a head that names the others as reliable, and waits no more for that one until it has caught up. A takeover waits for one reliable witness. While there is none, the head counts each slot itself.

**What failed.** Our first head listed the doubted witnesses. A writer that was cut off from everybody doubted both, and its failover then waited for one that knew nothing: 11 s, where `ElectionTest` allows 4 s. That is why the head stands in. We also counted a slot as confirmed before its writes completed, but a history's chapters need both in one step. And an idle writer's one note to a new witness could be lost, so it is now repeated.

**What remains.** Feature level 1 has no such head, and works as before. A store that also puts the head back hides the doubt. And [all who know may be silent for 8 s](lost-last-slot.md).

**Cost.** One round trip between nodes for each acknowledgment, across zones if there are any. A witness that falls silent delays the writes of that moment by 50 ms and one PUT. A writer that hears from none of its live witnesses writes a head for each slot. A failover waits up to 8 s if every reliable witness is silent.

**Test.** `model/receipts.pml`. In `WitnessesTest`: `aWitnessThatOnlyTheWriterCouldNotReachDoesNotHideASlowOne`, `theHeadStandsInWhileNoWitnessAnswers` and `aSilentWitnessCostsOneHeadAndIsTrustedAgainOnceItHasCaughtUp`.
