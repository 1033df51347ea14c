# `_delete_by_query` deleted documents that did not match

**Found by** two independent tests, of the write path and of answers.

**How it showed.** A `match_phrase_prefix` that counted 50,000 documents deleted 55,000, and a `function_score` with `min_score` that counted 60,000 deleted 62,000. No other writer ran.

**Cause.** Each page of 1,000 ran the query again on the newest checkpoint, held only by a range of `_seq_no`. Its own deletes removed terms and changed statistics, so the query came to mean something else. Another writer's new terms could likewise push matches out, so that too few were deleted.

**Fix.** Each primary runs the query once and returns the sequence numbers of its matches, as gaps of a byte or two. Pages then read documents by those numbers, and the query never runs again. A scroll would have done too, but it ends when its node does, and sequence numbers outlast a failover.

**Cost.** The choice takes about 18 bytes a match on the primary for a moment, and one or two on the node that was asked, both within the request budget, as is the copy of the query that each shard is sent. One that can never fit is a 413 that deletes nothing. Each page scans the shard's `_seq_no` column. Not timed.

**Test.** `ChangingIndicesIT.deleteByQueryKeepsToTheTermsThatItsPrefixStoodForAtFirst`, `MatchChooserTest`.
