# A `_delete_by_query` spared a document that a search had shown

**Found by** an independent test of [the earlier fix](delete-by-query-near-its-start.md), which had caused it.

**How it showed.** The store lost its reply to a head, and answered the primary's next read 1.5 s late. A replica counted the new document, and a deletion sent after that got a 200 with `total: 0`.

**Cause.** A primary dated a checkpoint by when it heard that the head was stored. Replicas read the head themselves, and can have it sooner.

**Fix.** A checkpoint is dated by when its head is first sent. A query that began after that waits until the primary's copy has it.

**Cost.** A query that begins while a head is on its way waits for it, and gets a 503 if that takes 30 s.

**Test.** `DeletionStartIT.itDeletesWhatAReplicaShowedBeforeThePrimaryKnewThatItWasPublished`.
