# A clock that was wrong from a node's start deleted keys, snapshots, histories and results

**Found by** the fixes of two earlier bugs, which left it as two known issues. A search of every reading of a wall clock found the other cases.

**How it showed.** A node started with its clock 30 days ahead, and a key was made through it. A storefront's key of seven days was then gone for good. Ten minutes after such a start, the scheduled snapshots, waypoints, pins and jobs' results that it had inherited expired too. And whatever a node stamped under a slow clock expired that much early after the next restart.

**Cause.** A process compared its wall clock only with its own earlier readings, which all agree if it was wrong from the start.

**Fix.** The store's clock is a second witness. `WallReadings` gives the earlier of the two to whatever deletes, and the later to whatever stamps. Until the store has told its time, nothing expires by a stamp. [The design](../second-clock.md) has the other options, and what else reads a clock.

**Cost.** One comparison of a header for each urgent request to the store. Waypoints and jobs' endings have a new field, from feature level 4 on. Below that, those that a slow clock has stamped can still go early. `sluice store` now sends `Date`.

**Test.** `ScheduleSimulationTest.aSnapshotThatIsTakenAndLeftUnderOneSlowClockKeepsItsTime` and `oneClockThatIsAheadFromTheStartExpiresNothing`, `HistoryFaultsTest.aClockThatIsAheadFromTheStartExpiresNothing` and `whatIsWrittenUnderASlowClockIsKeptForItsRetention`, `KeyringTest.aKeyIsDroppedOnlyIfTheStoresClockAgreesThatItHasExpired`, `JobServiceTest.noSingleClockExpiresAResult` and `SkewedClockTest.theDateOfAReplyIsTheStoresTime`.
