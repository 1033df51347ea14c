# A failover just after a large merge chose the copy that had most to fetch

**Found by** the [fix for lagging copies](primary-went-to-a-lagging-copy.md), which left it as a known issue.

**How it showed.** In the planner's tests, a replica that had begun to fetch a merge 1.4 s before became the primary, beside one that had it.

**Cause.** The controller heard only whether a copy's lag was over 1.5 s.

**Fix.** It now also hears how many bytes a copy lacks, from 16 MiB on and to a power of two. A failover and the choice of a writer prefer the fewest. A lower limit on the lag would not do: every refresh makes a short one, and it says nothing of the work that is left.

**Cost.** A few more reports during a large download. The message had that field already, and nodes of 0.4.0 leave it at zero.

**Test.** `InterruptedMovesTest.aFailoverPassesOverAReplicaThatHasJustBegunToFetchAMerge`.
