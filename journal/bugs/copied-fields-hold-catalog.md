# Items whose copies passed the field limit held up other indices

**Found by** a check of [an earlier fix](refused-items-hold-catalog.md).

**How it showed.** 3,000 items each had a new field whose template copied it to two more. They fitted the limit alone, but not together. Another index's new field waited for seconds.

**Cause.** A copy's target shows only once the mapping is compiled with its source. So each item compiled it within the change of the catalog, and was then refused.

**Fix.** That change stops after four such refusals for each write that has added fields. The rest of the batch is decided again in its shard's turn, by the mapping that was stored. This covers any refusal that takes compiling.

At first it did nothing: a refusal by the count of fields was taken for cheap, even if a compilation had come before it.

**Cost.** Such a batch may take more changes of the catalog.

**Test.** `BatchAgainstSinglesTest.norDoThoseWhoseCopiesFitTheFieldLimitAloneButNotTogether`.
