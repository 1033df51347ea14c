# A follower took a lost slot for the end of the log

**Found by** an independent test of the project's own leads.

**How it showed.** The store lost a slot in the middle of a dead leader's log. The follower showed no lag, and a forced promotion's `complete_until` covered three writes that it lacked.

**Cause.** Only a takeover looked for later slots. A replica that reads a silent writer's log had the same fault.

**Fix.** A reader that finds a slot free reads the next. If that is there, or the log has gone unwatched for 3 s, it asks a listing, as a takeover does.

**Cost.** One more read for each reading of a log, and two while it grows.

**Test.** `RegionRecoveryTest.aLostSlotIsNotTakenForTheEndOfTheLog`.
