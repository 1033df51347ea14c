# A damaged list of pins was never written again

**Found by** a reading of [the fix that added those lists](damaged-snapshot-keeps-garbage.md).

**How it showed.** With one bit of `snapshots/U.pins` flipped, the object stayed as it was, so `verify` would exit with 3 until the snapshot was deleted. The snapshot had also lost the spare that cleanup reads if its record is damaged.

**Cause.** The controller's node stored a list only where it was missing, and nothing read one while the snapshot's record was whole.

**Fix.** It reads the lists in turn, and writes a damaged one again from the record. Each is read within 60 grace periods, and sooner if there are fewer snapshots.

**Cost.** One read for each grace period, or up to nine with 500 snapshots.

**Test.** `DamagedRecordsIT.aDamagedListOfPinsIsWrittenAgain`.
