# Refuted: a restore could make documents of 0.1.0 pass for current

**Found by.** A lead from reading the code.

**How it showed.** It never showed. A document of 0.1.0 does not say which mapping indexed it, and is changed in place only while its index is at
version 1. If a restore reset the version, a change of price would leave out a subfield that was added since.

**Cause.** There is none. Release 0.1.0 started an index at version 1 and raised it at each change. `IndexMetadata.copy` keeps the version in a
restore, and new settings raise it. So version 1 is always the first mapping.

**Fix.** None is needed. This was shown by reading both releases, not by a run.

**Cost.** None.

**Test.** None is new.
