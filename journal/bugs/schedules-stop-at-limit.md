# Schedules stopped at 500 snapshots, while health stayed green

**Found by** an independent test of the operator's tools.

**How it showed.** Three indices with the manual's own schedule filled the bucket's 500, and then none got any. Only the controller's log said so.

**Cause.** Each schedule was checked alone, and nothing watched whether one kept up.

**Fix.** A change of settings is refused if it takes the sum of all schedules past the limit. A new or restored index is not, since that would refuse writes and recoveries. Health names a snapshot that is overdue for any reason, with that reason, so the existing alert on problems fires.

**Cost.** Health is yellow for the minute between a failed scheduled snapshot and its next try.

**Test.** `ScheduleSimulationTest.healthNamesAScheduleThatHasNoRoom`, `HistoryIT.mistakesAreRefusedAndChangeNothing`.
