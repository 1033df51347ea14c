# A point in time read a liked document live under an empty routing

**Found by** an independent test of [an earlier fix](liked-document-under-another-key.md).

**How it showed.** A `more_like_this` whose `routing` was empty, or a list, gave other hits in one point in time after the document was edited.

**Cause.** `HeldPart` hashed the text as one key and found nothing in that shard. The live search that followed split it at commas.

**Fix.** Both read the keys with one method.

**Cost.** None.

**Test.** `OneViewTest.aPointInTimeHoldsALikedDocumentUnderNoKeyOrSeveral`.
