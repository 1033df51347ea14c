# The target of a rebuild from 0.4.0 could not be opened

**Found by** an independent test of upgrades.

**How it showed.** A rebuild began on 0.4.0. After the upgrade its target was closed, and then both `_open` and the switch were refused.

**Cause.** Only a note in the catalog tells a rebuild's target from that of a split, which must stay closed. Release 0.4.0 wrote none.

**Fix.** A runner that finds no note writes it, since it knows the kind of its job.

**Cost.** `_open` is still refused until an upgraded node runs the job.

**Test.** `RebuildJobTest` checks the note. No test in the suite runs the upgrade itself.
