# A search through an alias got a 404 when it had no time left to start again

**Found by** `sluice check`, seed 101, once in five minutes.

**How it showed.** An alias was swapped and its old index removed in one step. A search through it got a 404 that named the old index, just as its node's clock was put forward by ten minutes.

**Cause.** A search that loses an index starts again from its names. With no try or no time left it passed on the shard's 404. That the clock's jump had used up its time is inferred from the record.

**Fix.** It then gets a 503. A 404 comes only from looking the names up. An independent test then saw that 503 from a search that allowed partial results. With no time left, such a search now answers `timed_out: true`.

**Test.** `OvertakenSearchTest.aWildcardThatCannotStartAgainGetsNo404` and `aPartialSearchThatHasNoTimeToStartAgainHasTimedOut`.
