# A reindex left out documents that were written as it began

**Found by** `sluice check` on an overloaded machine.

**How it showed.** A `_reindex` of 3,000 items copied 2,600, and reported no failure, conflict or no-op. Another job was updating them, 200 a second. The run's records were lost, so the cause was first inferred: 400 is two of that job's rounds. It was later shown on real processes, by a request whose body comes 3 s after its head. The commit before the fix then copied 2,400 in each of three runs, and the code with the fix copies all 3,000. Pausing the node does not show it, since a woken node refuses the request.

**Cause.** A primary leaves out of a job's matches whatever was written after the request began. That protects newer writes from an update or deletion. But if the query was held up past a refresh, a reindex never heard of the documents that had been written again.

**Fix.** A reindex chooses every match in the primary's newest checkpoint. So does an update by query, which the first fix had left with the same gap. Only a deletion still spares newer writes, since its client may have given up and written them on purpose.

**Test.** `MatchChooserTest.onlyADeletionPassesOverWhatWasWrittenAgainWhileItsQueryWasOnTheWay`.
