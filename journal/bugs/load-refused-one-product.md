# A load refused a file of one product

**Found by** an independent test of clients and tools.

**How it showed.** A file whose only line was a product with ten variants was refused, with the advice to load the variants.

**Cause.** A lone object around ten records is taken for a wrapper, and `--id-field` did not vouch for it.

**Fix.** A line that has the named id is a document.

**Cost.** None.

**Test.** `InputKindTest.aLoneProductWithManyVariantsIsKnownByItsId`.
