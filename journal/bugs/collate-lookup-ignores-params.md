# A lookup in `collate` was read before its parameters were filled in

**Found by** an independent test of clients and their answers.

**How it showed.** A `terms` lookup with the id `{{shopper}}` dropped every correction, with a 200.

**Cause.** Lookups are read once for the whole body, before any template is filled in. No document had that id, so the list was empty.

**Fix.** A lookup or liked document in `collate` that has a placeholder gets a 400. OpenSearch refuses every lookup there. One that is written out still works.

**Cost.** None.

**Test.** `CollateLookupTest`.
