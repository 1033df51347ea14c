# A split never ended on a slow cluster that took writes

**Found by** a fault test on starved cores, in which a `_split` had not ended after 100 s.

**A wrong lead.** The test printed only the task's last state, `switched`, so the end of the job was suspected. But that state also had 1,021 changes copied, of 1,851 writes in the whole run. So it had been following for most of that time. The logs do not show for how long it was `switched`.

**Cause.** A split ends with the same hold as a switch, of one second. Where the target needs longer, each try failed. A switch tells its caller to raise `max_wait`, but a split has no caller, and tried for ever in silence.

**Fix.** Each failed try doubles the hold, up to 10 s, and the task says so under `waiting`.

Ending without a hold looked possible, since no alias moves. But a document that was just changing its routing key could then be in neither shard.

**Test.** `DuringRebuildIT`, with a store that takes 800 ms for each pack.
