# A template's dotted field won over the request's

**Found by** an independent test of searches.

**How it showed.** The request gave `code` inside `spec` an `ignore_above` of 200, and the index got the 8 of the template's `spec.code`.

**Cause.** Layers were matched by their keys as written. Both spellings survived, and were merged in the order of the keys.

**Fix.** `MappingMerger` expands the dots of each layer first. Legacy templates replace whole objects, so expanding there would drop a field's siblings. They put the stronger layer's keys last instead.

**Cost.** None.

**Test.** `MappingLayersTest.theStrongerFieldWinsHoweverEitherIsSpelled`.
