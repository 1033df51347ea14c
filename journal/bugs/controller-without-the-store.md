# A node without the store became the controller

**Found by** an independent test of the core.

**How it showed.** It had lost its primaries, so it was handed the election. New indices then got no primary.

**Cause.** The election went to any node without primaries, and a controller places nothing until it has read the catalog.

**Fix.** A controller does not give way to a node that reports store failures. An elected node that has had them for 3 s gives way itself, unless it is in office with a catalog under 30 s old.

**Cost.** None.

**Test.** `MembersIT.aNodeWithoutTheStoreDoesNotStayTheController`.
