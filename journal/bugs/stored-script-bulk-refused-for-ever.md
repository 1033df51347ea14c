# A bulk of updates by a stored script got a 429 at every try

**Found by** an independent test of clients, on an idle cluster.

**How it showed.** 40,000 updates in 3 MB, with a script of 2,000 characters, all got "send this one again shortly", for ever.

**Cause.** Each item claimed a copy of the script for the whole life of the request. That filled the node's budget, and each refusal was judged by one item's few bytes, so it was never a 413.

**Fix.** The items share one string, and copies exist only in a batch that is on its way. `ShardShare` claims those, halves a batch that finds no room, and releases them with the reply. Sending a script once for each batch would not have been enough, since its parameters travel with it and usually differ.

**Cost.** One more pass over each batch's operations.

**Test.** `WriteRequestTest.theItemsOfABulkShareItsStoredScript`, and `WriteRouterTest.theCopiesOfASharedScriptCountOnlyWhileTheirBatchIsOnItsWay`.
