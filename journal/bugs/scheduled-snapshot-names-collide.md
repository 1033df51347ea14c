# Two indices had the same names for their scheduled snapshots

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore drill, the backup bucket listed production's next snapshot by name, with the drill's data, and `copy-snapshot` refused the real one. An index that was made again got no snapshot for the rest of the period.

**Cause.** The name came only from the index's name and the period, and a snapshot was due only if its name was free.

**Fix.** The name ends with a hash of the index's uuid. Whether one is due goes by that uuid's own snapshots, and one is always due a full interval after the last, whatever a clock has shown.

**Cost.** A script that builds such a name from the time must list `items-2027.01.08-14.00.00-*` instead. Adding the hash only after a restore would have spared that, but not two clusters that share a backup bucket.

**Test.** `ScheduleSimulationTest.nothingGoesWithinItsRetentionAndNoPeriodIsMissed`.
