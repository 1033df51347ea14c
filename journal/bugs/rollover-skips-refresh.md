# A bulk that met a rollover did not wait for its first items

**Found by** an independent test of the core.

**How it showed.** An alias's write index changed between two batches of a bulk. Every item got a 201, but the token and `refresh=wait_for` left out those in the old index.

**Cause.** `Share` kept the sequence number of its last batch, and one that is turned away has -1.

**Fix.** It keeps the highest.

**Cost.** None.

**Test.** `WriteRouterTest.aBatchThatIsTurnedAwayLeavesTheEarlierOnesInTheTokenAndTheWait`.
