# A rewind has to choose, where a clock went back

**No fix exists** for the choice. The answer names such shards under `clock_went_back`.

**Found by** a reading of the manual, which admitted it.

**How it shows.** A shard's stamps pass the instant twice, and the rewind takes the passing that leaves the fewest chapters on the wrong side. The result is a state that the shard had, but perhaps not the one that was meant.

**Cause.** Take writes stamped 10:00, 10:20 and 10:05, and a rewind to 10:10. If the clock was ahead for the second, the right answer has all three. If it fell behind for the third, the right answer has only the first. Both leave the same bytes, even with a monotonic clock in each stamp, since a restart between two writes hides the time that passed.

| Considered | Against it |
|---|---|
| Stamps that never go back | A clock that is a day ahead for a moment would hide that whole day |
| The store's dates | They come from one more clock that can be set, and only in whole seconds |
| Refusing such a rewind | It would take away the only way back to either state |

The counts of `_history` are a separate matter, and are unchanged: a write that a failover left in doubt may be missing from them. They guide the choice of an instant, and no rewind is made from them.
