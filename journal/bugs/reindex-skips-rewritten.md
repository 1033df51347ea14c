# A reindex left out documents that were written as it began

**Found by** `sluice check` on an overloaded machine.

**How it showed.** A `_reindex` of 3,000 items copied 2,600, and reported no failure, conflict or no-op. Another job was updating them, 200 a second. The run's records were lost, so the cause is inferred: 400 is two of that job's rounds, and a unit test shows the mechanism.

**Cause.** A primary leaves out of a job's matches whatever was written after the request began. That protects newer writes from an update or deletion. But if the query was held up past a refresh, a reindex never heard of the documents that had been written again.

**Fix.** A reindex chooses every match in the primary's newest checkpoint. So does an update by query, which the first fix had left with the same gap. Only a deletion still spares newer writes, since its client may have given up and written them on purpose.

**Test.** `MatchChooserTest.onlyADeletionPassesOverWhatWasWrittenAgainWhileItsQueryWasOnTheWay`.
