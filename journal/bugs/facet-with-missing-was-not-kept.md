# A facet with `missing` lost its kept counts

**Found by** an independent attempt to break the fixes to memory.

**How it showed.** With 20,000 terms, no repeat used a kept count, and each took up to twice the CPU. It was never released.

**Cause.** Saving such a count gives each term a bucket. Since [the fix for cold facets](cold-facet-got-a-400.md) that stopped at 2 MB of buckets, and the count was given up.

**Fix.** Saving may use half of the search's room for buckets.

**Cost.** A count that needs more is still not kept, where 0.6.0 went on until its 400.

**Test.** `ColdFacetsTest.aFacetWithAMissingTermIsKeptThoughItHasManyBuckets`.
