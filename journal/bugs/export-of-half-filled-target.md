# The export of a half-filled target passed for whole

**Found by** an independent test of the operator's tools.

**How it showed.** `export` of a rebuild's target exited with 0 while the rebuild was still copying.

**Cause.** A target can be searched from its start, and the export asked no more.

**Fix.** It looks among the tasks for a rebuild that is still copying into an index that it would read, and refuses.

**Cost.** Two requests for each export.

**Test.** `LoadIT.aTargetThatIsStillBeingFilledIsNotExported`.
