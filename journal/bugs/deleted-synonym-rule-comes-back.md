# A synonym rule took effect after its deletion had answered 404

**Found by** an independent check of clients' records.

**How it showed.** The rule's `PUT` got a 503, with its write of the catalog held up. The `DELETE` got a 404. Then the write landed.

**Cause.** The 404 came from a read of the catalog. Only a write makes the condition of a late one fail.

**Fix.** The 404 is thrown by a change of the catalog, which is written though it changes nothing. If the set has changed meanwhile, the request starts again.

**Cost.** That 404 takes a write to the store.

**Test.** `CatalogRulesIT.aRuleIsNotFoundOnlyOnceNoEarlierWriteOfTheCatalogCanLand`.
