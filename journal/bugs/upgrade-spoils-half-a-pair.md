# The upgrade from 0.1.0 wrote half a surrogate pair as a question mark

**Found by** an independent test of the operator's tools.

**How it showed.** An index stripped emoji by their first halves, in two rules of a character filter. After the upgrade both read `?=>`, and every request to it got a 400.

**Cause.** Release 0.1.0 kept its catalog as JSON, with escapes. The upgrade writes it as UTF-8, and the [check for such text](stored-settings-differ.md) sees only changes.

**Fix.** Stored JSON escapes the halves. New input with one is still refused, but an index that has one can be changed and restored.

**Cost.** None in format: it is JSON either way.

**Test.** `ChangeBatchTest.suchTextOfAnEarlierReleaseIsKeptAndStopsNoChange`.
