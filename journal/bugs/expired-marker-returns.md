# An expired delete marker can return after a failover

**Found by** the model test of primaries.

**How it showed.** The next primary finds the marker in the last checkpoint, with the age that it had then, and keeps it for the rest of `gc_deletes`.

**Cause.** Expiry is not logged.

**Fix.** None, because no answer is wrong. A marker is promised for at least `gc_deletes`, and time since the last checkpoint does not count if the primary fails. A write that succeeds because the marker has gone is logged, and replaces it in the replay. So a marker returns only for an id that nothing has changed, where it says what is still true: that this revision was deleted. Its only effect is that a write older than the delete is refused for longer. This was settled by reading.

**Cost.** None.

**Test.** `PrimaryModelTest` expects exactly this return.
