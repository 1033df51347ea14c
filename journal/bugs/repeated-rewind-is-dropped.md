# A rewind that was sent again got a task that was then dropped

**Found by** the author of [an earlier fix](accepted-rewind-is-dropped.md).

**How it showed.** A client left a rewind unanswered and sent it again. It got the first request's task, which failed as given up.

**Cause.** The runner knew only of its own client.

**Fix.** The second request notes itself in the catalog before it answers. The runner drops a job by a change of the catalog too, so whichever comes first decides. A request that comes too late starts a job of its own.

**Cost.** One write of the catalog for a dropped clone or rewind, and one for a rewind that is sent again before its target exists. A job that is kept in this way prepares its target again.

**Test.** `HistoryIT.aRewindThatIsSentAgainGoesOnThoughItsFirstClientHasLeft`.
