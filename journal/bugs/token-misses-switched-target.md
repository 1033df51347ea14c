# After a switch, a stale copy answered a token without its write

**Found by** an independent record of the core under faults.

**How it showed.** A node was paused while a price changed and a rebuild was switched. It woke with slow downloads. With `max_staleness`, or the operator's default for it, a search there with the write's token got the old price.

**Cause.** The token has sequence numbers of the source's shards, and none for the target's. Only the switch's refresh stands in for it, and a refresh does not wait for a copy whose proof has run out.

**Fix.** A search whose token may be of an index that the searched one replaced takes only fresh copies. If a forebear has been deleted, any other index's token counts. The exact fix would store each target shard's sequence number at the switch, which seemed too much catalog for this.

**Cost.** While the store is down, such a search gets a 503 in place of an older answer.

**Test.** `OneViewTest.aTokenOfARebuildsSourceIsNotAnsweredByAStaleCopyOfItsTarget`.
