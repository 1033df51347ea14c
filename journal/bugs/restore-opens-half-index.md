# A half-copied index was opened without being named

**Found by** an independent test of [the closing of unfinished targets](half-copied-index-answers.md), and a search for its kind.

**How it showed.** After a restore, a wildcard counted 2,038 of 2,000 documents, since a cancelled rebuild's target came back open. A clone and a wildcard's `_open` opened it too. And while a rebuild's source was closed, a wildcard read the target in its place.

**Cause.** Such a target had only the ordinary closed flag, which a restore and a clone clear. A wildcard looked for the source only among open indices.

**Fix.** The target gets a hidden setting, `unfinished`, even if it was closed already. A restore leaves it closed, a wildcard does not open it, and a clone or rewind gets a 400. `_open` with its name still works. No job ever goes over to it. A wildcard that matches a closed source passes over the target.

**Cost.** One more setting. A node of release 0.4.0 shows it, and does not heed it.

**Test.** `DuringRebuildIT.anUnfinishedTargetOpensOnlyByItsName`, `IndexExpressionTest.aWildcardDoesNotReadTheTargetInPlaceOfAClosedSource`.
