# A range ignored its index's `coerce`

**Found by** an independent test of reports.

**How it showed.** With `index.mapping.coerce` off, an `integer_range` took 2.9 as 2.

**Cause.** The range's default was a constant, and not the index's setting.

**Fix.** It takes the default that numbers take.

**Cost.** Such a document now gets a 400.

**Test.** `CatalogTypesTest.aRangeObeysItsIndexsCoerce`.
