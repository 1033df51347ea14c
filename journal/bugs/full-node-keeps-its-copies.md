# One small disk had writes refused while other nodes had room

**Found by** reading, and listed as left over when full disks first refused writes.

**How it showed.** Every shard with a copy on a full node answered 429 until an operator moved copies.

**Cause.** The planner asked for room only when it placed a copy.

**Fix.** `FullDisks` has one copy at a time shun a node that has been down to its reserve for a minute, if another has room. Moving all at once would empty the node, and it would then take most of them back. Only a copy of over four times the spare room goes, since a smaller one would fit there again at once. An independent test found that a change of controller undid the move, since only the old one knew of it. So a full node is now the last choice of any shard whose goal lacks it.

**Cost.** Such a move is a download that nobody asked for.

**Tests.** `PlacementTest.oneCopyAtATimeLeavesAFullDiskAndNoneComesBack`.
