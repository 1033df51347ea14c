# A stopping node did not say what had become of a write

**Found by** an independent test, as a lead: an update with `refresh=true` got a 500 `node_closed_exception`, which the manual does not list for writes.

**How it showed.** A write still waited when its node closed its port. It was told only that it "may or may not have taken effect", even if it was known to be saved or had never been sent. A bulk lost the outcomes of all its items, and got a 503 that clients repeat whole. No answer was untrue.

**Cause.** The server answered for every unfinished request alike, without asking its handler.

**Fix.** Half a second before that, each write's deliveries are given up, as when their time runs out. So every item gets its own answer: its result, `was not saved`, `may have been saved` or `saved_write_exception`. Closing the whole router would have been shorter, but jobs that go on elsewhere use it too.

We read the other answers too. A 429 for a stopping node comes only before a handler runs. A write that still waits for its index gets `node_closed_exception` as before, which now says `may have been saved`.

**Cost.** A write has half a second less to finish, and takes one more future.

**Test.** `StoppingIT.aWriteThatOnlyLacksItsRefreshSaysThatItWasSaved`, `WriteRouterTest.aStoppingNodeSaysWhichWritesWereSaved`.
