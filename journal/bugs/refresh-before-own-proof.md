# A search got a 503 just after a wiped node's refresh

**Found by** a test that wiped a lone node.

**How it showed.** `_refresh` answered 200, and the `_count` after it was refused. With 150 ms added to reads of heads it showed each time.

**Cause.** A process in a new folder waits until it has its name to itself, and then serves only on proofs from after that. The refresh was confirmed as the wait ended, one read of the head too soon.

**Fix.** A copy that lacks only such a proof confirms a refresh once it has one.

**Cost.** That one refresh takes a read longer.

**Test.** `NodeStandingTest.aCopyServesOnceTheRefreshThatWaitedForItsNameIsConfirmed`.
