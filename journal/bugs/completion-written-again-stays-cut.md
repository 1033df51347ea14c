# A completion that 0.4.0 had cut stayed so when written again

**Found by** an independent test of the fixes to completions.

**How it showed.** After an upgrade, the same document was sent again and answered with `updated`. It still had only 256 forms, and missed its own prefix.

**Cause.** The mapping's fingerprint was that of 0.4.0, so the document passed for current and was amended without being parsed.

**Fix.** A mapping with a completion field has the limit on forms in its fingerprint. An older document is parsed, and indexed whole if that gives it more forms.

**Cost.** In such an index, each amendment of a document that 0.4.0 indexed reads and parses its source, as after a change of the mapping.

**Test.** `CompletionFormsTest.whatRelease040IndexedDoesNotPassForCurrent`.
