# A kept count's correction lowered `sum_other_doc_count`

**Found by** `CountingTest`, once and by a race, after searches stopped waiting for columns.

**How it showed.** A `terms` aggregation with `include` or `exclude` reported too few other documents: one less for each deleted document with a term that it had left out. Its buckets were right.

**Cause.** A count from the files drops an unwanted term at once, and a count by ids drops it at the end. A first count from the files, corrected by ids, left that id below zero, and counts below the cut were added to the others unseen. The same code is in 0.3.0.

**Fix.** When every term is to become a bucket, as with such a filter, counts below zero go through the filter too.

**Test.** `CountingTest.deletingWhatATermsFilterLeftOutChangesNoCount`.
