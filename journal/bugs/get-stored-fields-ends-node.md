# Gets with `stored_fields` ended a node

**Found by** an independent test of overload.

**How it showed.** Six gets of one stored keyword, from a document of 16 MB with 1.6 million small objects, ran a node of 1 GB out of memory.

**Cause.** Each parsed the whole source into a tree of some 400 MB, and claimed nothing for it.

**Fix.** Only the top-level members that could hold the fields become a tree, and that is claimed first. Claiming the whole tree would have refused such a
get for good.

**Cost.** A source of over 64 KiB is split into its members twice.

**Test.** `GetRequestTest`. `NearLimitsIT` sends this and other requests near the limits to a node with a small heap.
