# One stuck snapshot or restore stopped every schedule

**Found by** reading.

**Cause.** Cleanup waits while any of them runs. So that it got its turn, the schedule began nothing meanwhile, and logged nothing.

**Fix.** An index waits only for its own last scheduled snapshot. Cleanup gets a break once jobs have overlapped for 15 minutes, which one alone cannot do. The log names each snapshot that waits.

**Beside it.** Clones, rewinds and renamed restores inherited `snapshot.interval`. With a week of hourly snapshots, two such copies would fill the bucket's 500, and the original's would then fail.

**Test.** `SnapshotsIT` and `CleanupBreaksTest`.
