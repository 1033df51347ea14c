# A drain that waited in a paused node undoes its own end (open)

**Found by** an independent test of [the fix for a held order](order-held-on-a-link.md).

**How it shows.** A drain lay in a paused node for 17 s, and its client gave up. The operator drained elsewhere and ended the drain. The node woke, and the target was emptied again.

**Cause,** by reading. An order draws its ticket only once it is read, and a change is refused only after a pause of 30 s.

**Fix.** None has been tried yet.

**Test.** `known-issues/paused-drain-undoes-its-end.py`.
