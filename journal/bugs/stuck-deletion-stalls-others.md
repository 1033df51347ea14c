# A deletion that the store held up stalled requests for other indices

**Found by** an independent test of [the fix that caused it](untold-deletion-takes-writes.md).

**How it showed.** The store failed the keys of a deleted index. Creating another index that existed, or deleting one that did not, got a 503 after 30 s. A first write that lost the race to create its index waited as long.

**Cause.** Every such refusal first retired all deleted shards. We had taken that for rare and harmless, and overlooked that writes create indices.

**Fix.** A node that knows of a deletion sends no write there, so once all have confirmed, nothing need be retired. "Exists" never says that a deletion is done, and never waits for one.

**Cost.** None.

**Test.** `CatalogEditorTest.aRetryThatFindsItsIndexGoneTellsAllOrFinishesTheDeletion`.
