# Many bad items with new fields failed their whole bulk

**Found by** an independent test of the clients. 0.2.0 answered rightly.

**How it showed.** A bulk gave 400 new fields a number and then `"n/a"`, and sent each bad item's id again. All 1,200 items got a 503 after 30 s. With 12 fields, the 400s became 503s.

**Cause.** [An earlier fix](bad-item-spoils-next.md) ended the catalog's change at each refused write whose id came again, and a batch has eight rounds.

**Fix.** The change now passes over the later writes to that id, and goes on. It stops only if one of them has new fields of its own, since the first type must win. A round that refuses a write does not count among the eight.

**What remains.** Each refused write whose id came again with yet more new fields still cost a change of the catalog. [A later fix](resent-bad-items-stall-bulk.md) narrows that.

**Test.** `PrimaryShardTest.manyWritesWhoseNewFieldsAreRefusedEachFailAloneThoughTheirIdsComeAgain`.
