# A raised retention was forgotten if the schedule was removed at once

**Found by** an independent test of the fixes to backups.

**How it showed.** `snapshot.retention` was raised, and both settings of the schedule were removed within 5 s. The snapshots went at their old age.

**Cause.** A snapshot got its index's retention only at the controller's next round, which passes over an index that names neither setting.

**Fix.** A change of an index's schedule first gives the snapshots the retention that held until then, in the same change of the catalog, as a deletion of the index already did.

**Cost.** Such a change reads the metadata of the scheduled snapshots. No format changes.

**Test.** `ScheduleSimulationTest.aRaisedRetentionOutlastsAScheduleThatIsRemovedAtOnce`.
