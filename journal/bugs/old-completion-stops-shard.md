# A completion that 0.4.0 took could not be replayed

**Found by** an independent test of the fixes to answers.

**How it showed.** After an upgrade, a shard stayed red over a logged document with 13 inputs of many accented words. Updates of such a document were refused.

**Cause.** [An earlier fix](completion-misses-own-prefix.md) raised an input's forms from 256 to 10,000, and each counted toward the document's 100,000 values.

**Fix.** Only an input's first 256 count, as in 0.4.0. Not counting the others would alone have let a replay make millions of terms, so they share 4 MB for each document.

**Cost.** Once that room is used up, further inputs get 256 forms, where OpenSearch makes 10,000. An input with 256 or more is analyzed twice.

**Test.** `CompletionFormsTest`.
