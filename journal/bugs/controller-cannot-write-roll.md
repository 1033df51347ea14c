# A controller that alone cannot write the roll stays in office (open)

**Found by** a reading of the code in an independent test, and shown on real processes.

**How it shows.** The store fails the controller's writes of the roll, and no other node's. Drains and moves are not acknowledged.

**Cause.** Its lease is excused as if no node could write, and only a node that cannot read the catalog gives the election up.

**Why it is open.** No fix has been tried. It must first learn that another node can write those very keys, as `WriteTrials` does for the catalog, or a store that takes no writes would pass the office round without end. It must also go on reporting the fault after it has left office, since a successor that holds primaries passes the election back.

**Test.** `known-issues/controller-cannot-write-roll.py`.
