# A target's history began after the switch had answered

**Found by** an independent check of rewinds.

**How it showed.** For about 0.7 s after the answer, no instant could be rewound to. So a bad feed that began with the switch could not be undone.

**Cause.** A target keeps no history while it is filled. Each primary noticed the switch only at its next round.

**Fix.** Before it answers, the switch asks each primary for its history, which makes that begin. So does a waiting split or shrink. If that takes longer than `timeout`, the answer is not `acknowledged`.

**Cost.** The answer waits for a checkpoint of each shard. No write does.

**Test.** `DuringRebuildIT.theHistoryHasBegunWhenTheSwitchAnswers`.
