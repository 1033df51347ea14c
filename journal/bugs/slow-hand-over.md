# On overloaded cores a planned hand-over holds writes for over 1 s (open)

**Found by** the project's own rolling restarts, on a machine that was also building.

**How it shows.** With two nodes and two busy processes on one core, a move held a write for 1.3 s, where others took at most 0.7 s. On their own cores it was 0.5 s.

**Cause.** A hand-over is a flush, a release, a takeover and a first checkpoint, one after another, and each waits for a core.

**Tried.** The flush was [moved ahead of it](move-waited-for-a-flush.md). The rest is what a successor must do before its first write, so no bound holds however little CPU it gets.

With other work on that core too, a write or a move failed in 13 runs of 41. In 9 of the 12 whose logs were searched, a starved node had been called cut off from the store, and the failover added to the work. A pair whose nodes have both lately waited for the store now gives each 10 s for it, as it does for silence, so a real cut can take 7 s longer to mend there. That did not end the failures: such nodes also stand still for over 2 s, after which they must refuse orders, and a hand-over can outlast a write's 30 s.

**Test.** `known-issues/slow-hand-over.py`, and `FailoverTest.aPairThatHasLatelyBeenSlowGivesItsWriterLongerToReachTheStore`.
