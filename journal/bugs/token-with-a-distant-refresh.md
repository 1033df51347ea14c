# A token got a 503 on a healthy index that refreshes seldom

**Found by** a review of the code, and shown by its test.

**How it showed.** With `refresh_interval: 30s`, a search with a new write's token was refused.

**Cause.** A copy waits 2 s for a token, and nothing made the primary publish sooner.

**Fix.** If the interval is over a second, a search with a token that is not over in 100 ms asks the primary to publish that operation now. Publishing at each write with `token=true` would have cost a checkpoint for tokens that nobody presents.

**Cost.** Such searches make checkpoints more often than the setting says. No message changed.

**Test.** `SearchIT.aTokenBringsADistantRefreshForward`.
