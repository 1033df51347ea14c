# An alias's filter on `_index` was accepted while 0.4.0 could not run it

**Found by** an independent test of upgrades and tools.

**How it showed.** At feature level 1 a new node stored such a filter, and nodes of 0.4.0 answered 400 through the alias.

**Cause.** [Allowing the field](index-field-refused.md) changed what the catalog may hold, though not its format.

**Fix.** At level 1 a new filter must also compile as it would in 0.4.0.

**Cost.** Such a filter gets a 400 until the level is raised, as it did from 0.4.0.

**Test.** `AliasChangesTest.aFilterThatTheOlderReleaseCannotRunWaitsForLevelTwo`.
