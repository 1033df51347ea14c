# An erasure left the old index's last snapshot for seven days

**Found by** an independent test of keys and the audit log.

**How it showed.** With a retention of 10 s, a restore still brought the person back.

**Cause.** Every deleted index kept its last scheduled snapshot for a week, in case it was deleted by mistake.

**Fix.** That week does not apply once a rebuild has replaced the index with one that has a scheduled snapshot of its own. The old one then stays for one retention from the deletion.

**Cost.** Such a deletion can be undone from the schedule only for that retention, as any other change of the documents can.

**Test.** `ScheduleSimulationTest.anIndexThatARebuildHasReplacedKeepsNoSnapshotBeyondItsRetention`.
