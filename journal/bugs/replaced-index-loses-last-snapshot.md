# A deleted index's last snapshot took its successor's retention

**Found by** an independent test of the fixes to access, before their release.

**How it showed.** A snapshot that was to stay for 30 days went 70 s after its index's deletion. So did that of an index to which the alias had been moved back.

**Cause.** So that an erasure could end, a replaced index's last snapshot was spared the seven days that follow a deletion. It got the successor's retention, and any index that had once been switched from counted as replaced.

**Fix.** The change that deletes the index decides whether it was replaced: it must have a successor, and no alias. It notes the index's own retention in the snapshot, which never gets less.

**Cost.** One more field in such a snapshot's metadata. If a node of 0.6.0 deletes the index, the seven days stay.

**Test.** `ScheduleSimulationTest.aDeletedIndexsLastSnapshotNeverGetsLessThanItWasPromised`.
