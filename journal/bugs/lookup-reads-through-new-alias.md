# A `terms` lookup read another team's document

**Found by** an independent test of keys and the audit log.

**How it showed.** A client that polled a missing name got hits by that document's values, while an admin made the name an alias.

**Cause.** The name was checked in the cached catalog. The miss then read the latest, with no scope.

**Fix.** The lookup's get carries the search's scope, and the earlier check is gone.

**Cost.** None.

**Test.** `AccessIT.aBodyCannotNameAnotherTeamsIndex` now passes only by the lookup's own check. `ArchitectureTest` forbids a lookup without one.
