# A later item of a bulk had an ignored value indexed

**Found by** a developer, while fixing [its sibling](later-item-refuses-good-one.md).

**How it showed.** Under `false_allow_templates` with a template for whole numbers, `{"size": "11"}` was found by `size` if `{"size": 11}` came later in its bulk. OpenSearch 3.5
finds only the second. With any `dynamic`, a `null` was indexed likewise if the template had a `null_value`, or copied to a field with one.

**Cause.** A batch is indexed by the mapping with all its new fields. It was cut only where that mapping refused an earlier write.

**Fix.** The rehearsal notes each write's *shape* in its turn, which is the hash of its Lucene fields and their rules that amendments already use. The batch is cut where the last
mapping gives another shape. A refusal is just one such difference.

**Cost.** Indices whose templates meet a `null_value` or have a `copy_to` now rehearse their batches with new fields too. Each cut takes a change of the catalog.

**Test.** `BatchAgainstSinglesTest.aLaterFieldDoesNotIndexAValueThatWasIgnored` and `aLaterFieldDoesNotIndexAnEarlierNull`. Its random batches had compared only answers and sources, and now
compare what is indexed: 2 of 16 seeds failed before the fix.
