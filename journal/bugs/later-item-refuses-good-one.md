# A later item of a bulk made an earlier good one fail

**Found by** a developer, looking for the mirror case of [another bug](later-item-admits-bad-one.md).

**How it showed.** In a unit test, an index had `false_allow_templates` and a template for whole numbers. `{"size": "large"}` was taken alone, with its value ignored, but got a 400 if
`{"size": 1}` came later in its batch.

**Cause.** A batch is indexed by the mapping with all its new fields, and its log record names that one.

**Fix.** In such an index every batch with new fields is rehearsed. If the last mapping refuses a write that was fit in its turn, the batch ends before the next write that adds a
field. The router sends the rest as a new batch.

**What remained.** An earlier value that the later field does take [was indexed](later-item-indexes-ignored-value.md).

**Cost.** Each cut takes a change of the catalog and a slot of the log: a bulk with 150 such fields took 51 s. Other indices pay nothing.

**Test.** `BatchAgainstSinglesTest.aLaterFieldDoesNotRefuseAValueThatWasIgnored` and `aRandomBatchIgnoresTheValuesThatSingleWritesWould`.
