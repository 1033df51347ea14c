# A restore dropped an alias, or refused a sound snapshot for one

**Found by** an independent test of the operator's tools.

**How it showed.** Two aliases that were renamed to one name became one, without the other's filter. A filter on a field that was later mapped to another type made the whole restore a 400.

**Cause.** Renamed aliases went into a map unchecked, and then through the checks for a new alias.

**Fix.** A collision is a 400 unless the two are alike. A stored filter is restored as it was, and only names and write indices are checked.

**Cost.** None.

**Test.** `SnapshotsIT.aRestoreKeepsEveryAliasAsItWasOrRefuses`.
