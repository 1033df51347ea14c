# Of two abandoned orders a few milliseconds apart, the later is dropped (open)

**Found by** an independent test of [the fix that caused it](order-dropped-on-disconnect.md).

**How it shows.** A drain and its end are sent 3 ms apart, and both clients close at once. The node stays draining. From 10 ms apart it does not.

**Cause.** An abandoned order's age is known only to a tick of the kernel's clock and a round trip. In doubt it gives way.

**Why it is open.** Letting it stand in doubt would let an earlier order undo an acknowledged one, which is [the worse bug](paused-drain-undoes-its-end.md). Neither client here has had an answer.

**Test.** `known-issues/later-order-dropped.py`.
