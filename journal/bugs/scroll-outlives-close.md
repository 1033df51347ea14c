# Scrolls and points in time outlived a close or a deletion

**Found by** an independent test of paused nodes.

**How it showed.** A node was paused while two indices were closed and deleted, and woke without the store. Its searches got 503, but its scrolls and points in time still gave the documents 35 s later.

**Cause.** They look up no name, so nothing asked whether the node's catalog could be relied on.

**Fix.** The rule for that is now `RecentCatalog`, and `Answers` applies it to every search of held views. The limit of 30 s does not apply while the node hears of changes, since an export should outlast an outage of the store.

**Cost.** A node with neither a controller nor the store refuses pages until it has one of them. The scroll keeps its place.

**Test.** `OneViewTest.fixedViewsOutlastTheStoreOnlyOnANodeThatHearsOfChanges`.
