# A search with `timeout=1s` waited up to 60 s

**Found by** an independent test of recorded histories.

**How it showed.** It waited 60 s for the paused home of a point in time, and 30 s for a terms lookup while the store was silent.

**Cause.** The deadline began in the gatherer, after those steps.

**Fix.** The deadline covers all that comes before the shards are known. A scroll's id carries its timeout, so the node that passes a page on waits that long and a second more. Closing and listing views wait 10 s.

**Cost.** None.

**Test.** `FixedViewTest`: `theTimeoutCoversAPausedHome`, `theTimeoutCoversALookUp`.
