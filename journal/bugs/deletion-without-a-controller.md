# With no controller, deleting one index stopped the writes of all others

**Found by** an independent test of the core.

**How it showed.** Ten seconds after the deletion the healthy writer was sealed, and its other shards waited for an order that nobody could give.

**Cause.** A primary released a deleted shard only when a layout dropped it.

**Fix.** It also does so when the catalog lists the shard as deleted. A writer that ends for another reason [takes its own terms back](writer-ends-without-a-controller.md).

**Cost.** None.

**Test.** `MembersIT.withNoControllerHealthIsRedAndTheWorkGoesOn`.
