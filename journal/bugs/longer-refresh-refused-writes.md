# Raising `refresh_interval` made a healthy shard refuse writes

**Found by** an independent test of the core.

**How it showed.** With one write unpublished, a change to `-1` brought 429s for up to 18 s.

**Cause.** A write was overdue by the interval under which it was taken, but the next refresh followed the present interval.

**Fix.** The next refresh follows the shortest interval under which an unpublished write was taken. That also serves a `refresh=wait_for` that is already waiting. Refreshing at the write's own deadline would have undone the stretching of refreshes under a low request cap.

**Cost.** One atomic update for each batch.

**Test.** `EarlyRefreshTest.raisingTheIntervalDelaysAndRefusesNoWrite`.
