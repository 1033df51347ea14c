# Hundreds of bad items, each mended by the next, fail their bulk (open)

**Found by** an independent test of [the fix that widened it](unparsed-bad-item-spoils-next.md).

**How it shows.** Each of 400 new fields gets `10`, `"11"` and `"n/a"`. The bad id comes again at once, as an upsert with one more new field. All 1,600 items get a 503 after 30 s. Release 0.2.0 answered rightly in 6 s.

**Cause.** A write that builds on a refused one is decided again after the fields before it are stored, since the first type wins. So each pair costs a change of the catalog.

**Why it is open.** Undoing that fix would give good updates a 400, which no client sends again. The cure is to decide the batch again in memory and store once, which has not been tried.

**Test.** `known-issues/mended-bad-items-stall-bulk.py`.
