# A bulk's later items overtook one that its node had refused

**Found by** an independent test of clients, with eight feeds of updates by a stored script and no fault.

**How it showed.** An update got a 429, and a later delete of its id was applied. The feed sent the update again, as bulk helpers do, and 260 to 420 of 960 deleted documents came back.

**Cause.** Only refusals by a primary stopped the rest of a shard's items. One on the node that took the request failed its item alone.

**Fix.** We went through every way for an item to be told to come again.

| Where | Now |
|---|---|
| No room to parse a script | The whole bulk gets a 429, before anything is sent |
| Any 429 or 5xx while an item is prepared for its index | That index's later items get it too (`UnsentWrites`) |
| A name that cannot be looked up | It may be an alias of any index, so later items with the same id are held back |
| No room to try a script for an index that does not exist | Later items get the 429 too. A delete got a 404, and the retry then created its document |
| An alias moved, and a later item had already reached the new index | It got a 503, whose retry undid that item. It gets a 409 |
| A refused item whose new fields may have been stored gets a 503, and its shard goes on | If a later item wrote its document, it gets a 500 `unrepeatable_write_exception` |

The last three were found by reading. Refusing all later items of the request would have been simpler. But a bulk to a hundred new indices would then create many that it leaves empty.

**Cost.** Nothing is allocated until an item is refused.

**Test.** `DispatcherTest` refuses each step in turn, whatever it is. Also `BulkOrderTest`, `WriteRequestTest` and `RepeatsTest`.
