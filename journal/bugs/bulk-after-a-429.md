# A bulk went on after a 429

**Found by** an independent test of the write path.

**How it showed.** Statuses ran 429, 429, 503, 200 for one shard. Sending the refused items again undid the later write.

**Cause.** The router sent a shard's next batch unless the last outcome was a 429. An item whose new fields were already stored has its
429 turned into a 503, and it was the last.

**Fix.** Any 429 in a batch, or a 5xx at its end, stops the shard's later batches. That 503 also lacked the promised phrase, and now
says `was not saved`, as does the one for a first write whose index was created.

**Cost.** One pass over a batch's outcomes.

**Test.** `WriteRouterTest.noBatchFollowsARefusalThatEndsInA503`.
