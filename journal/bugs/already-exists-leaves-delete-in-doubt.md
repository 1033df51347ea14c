# A failed deletion took away what "already exists"

**Found by** an independent test of the fixes to late changes.

**How it showed.** The store held the PUT of a snapshot's deletion, which got a 503. A new snapshot of that name was refused, since one existed. Then the PUT landed, and there was none. The same went for a clone's target.

**Cause.** [Such a refusal writes the catalog](late-swap-undoes-rollback.md), but it was told by an index's error type, and snapshots and templates have others. Clones, rewinds and rebuilds refused from a read of the catalog.

**Fix.** All of them throw `AlreadyExistsException`. A job's first check that meets it runs again as a change to the catalog, in `CatalogEditor.checkAhead`.

**Cost.** One PUT for each such refusal, and a 503 while the store takes no writes.

**Test.** `RebuildIT.aRefusalSinceTheTargetExistsWritesTheCatalog`.
