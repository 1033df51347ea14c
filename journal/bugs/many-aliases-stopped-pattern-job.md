# A job on a pattern was stopped by a split, or refused during a rebuild

**Found by** a review of [an earlier fix](new-alias-stopped-pattern-job.md), and an independent test of jobs.

| How it showed | Cause | Fix |
|---|---|---|
| A job whose pattern matched over 32 aliases of its index stopped when a split got another | The order stored the aliases for each shard, and so left out long lists | It stores them once for each index, however many |
| An update or deletion on `items*` got a 403 while `items-1` was being rebuilt | The pattern reached the target, which takes no writes | It passes over the target, [as a search does](wildcard-finds-rebuild-twice.md) |

**Cost.** An order grows by the names, and counts against the room for jobs.

**Test.** `JobAtSwitchesTest`: `aJobOnAPatternGoesOnIfASplitHasANewAlias` and `aJobOnAPatternMayBeginDuringARebuild`.
