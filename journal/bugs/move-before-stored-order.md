# A primary moved for an order that was never stored

**Found by** the case `known-issues/slow-hand-over`, with [a move that got a 400](repeated-move-refused.md).

**How it showed.** A deposed controller moved a primary, which went back six seconds later.

**Cause.** It acted before the roll had the order, and its successor goes by the roll.

**Fix.** The primaries that a move or drain concerns are handed over only once the roll has it, unless their node is stopping or slow. Copies may load meanwhile, which holds no write.

**Cost.** Such a hand-over begins one write of the roll later.

**Test.** `ElectionTest.noPrimaryMovesForAnOrderUntilTheRollHasIt`.
