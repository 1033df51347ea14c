# What was left behind could not be sent after a rebuild

**Found by** an independent test of regions. The first fix only turned the silent loss into a refusal.

**How it showed.** The new leader rebuilt the promoted index, and the export then refused.

**Cause.** A write is sent on the condition that its id is untouched since the promotion, which a shard tells by terms and by markers that it holds. A rebuild's copies have new terms, and it carries no expired markers.

**Fix.** The question is split at the switch. The export asks the promoted index what was touched before it, and gives those actions a condition that never holds. The rest get `if_untouched_since_switch`, for which the target compares sequence numbers with its last copy, and holds its markers too. To carry one more bit with every copy would have put the pair's state into the rebuild's protocol.

**Cost.** Each batch of writes to a rebuilt index makes one more look into the catalog. The export still needs the promoted index, follows only one rebuild, and refuses routing keys if the shards have changed, since an id is unique only within a shard.

**Test.** `RegionsIT.theFileGoesIntoTheTargetOfARebuildAndUndoesNothingFromBeforeOrAfterIt`.
