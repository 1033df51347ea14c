# A large merge had writes refused on a nearly full disk

**Found by** a run at full size, and listed as a known issue.

**How it showed.** For as long as 20 s, every shard on the node answered 429.

**Cause.** The reserve keeps room for rewriting a segment. While a merge used that room, writes still had to leave all of it free.

**Fix.** What a serving shard has on the disk beside its checkpoint counts toward that part of the reserve.

**Cost.** Each write to a shard's file updates two counters.

**Tests.** `NewCopyRoomTest.aMergeThatUsesTheRoomForRewritingStopsNoWrites`.
