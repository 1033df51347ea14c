# An export lost its versions when it was loaded

**Found by** an independent test of the operator's tools.

**How it showed.** After `export` and `load` with no options, every document had version 0, so a stale external write replaced a newer document.

**Cause.** Version 0 was how `load` yielded to a feed that writes beside it during a migration.

**Fix.** `version_type=external_initial` stores a version only if the id has no document or remembered delete with a version above 0. `load` sends that for exported hits. Plain `external` would not do: a feed without versions starts at 1 in the new index, and the export would overwrite its newer writes.

**Cost.** A write's condition has a new kind, so it needs feature level 2. Elsewhere `load` works as before, and says so. A second, newer export no longer replaces what the first loaded, since that cannot be told from a feed's writes. `load` says how many it left, and that `--version-field _version` replaces them.

**Test.** `LoadIT.anExportKeepsItsVersionsAndYieldsToOtherWrites`, and `MigrationIT` as it was.
