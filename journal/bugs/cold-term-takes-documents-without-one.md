# A facet gave one term the documents that had none

**Found by** `CountingTest`, in some runs, before any release had it.

**How it showed.** A term with 7 documents was shown with 37.

**Cause.** Counts from a segment's file are added to those by id. A term that no column has yet has no id, and looking it up gave the id under which documents without a term are counted.

**Fix.** Such a term has no count by id.

**Cost.** None.

**Test.** `ColdFacetsTest.aTermThatNoColumnHasGetsNoneOfTheDocumentsWithoutATerm`.
