# In an overload, some of several equal clients' searches passed and the rest waited long

**Found by** a run on 32 machines, whose eight generators were eight callers.

**How it showed.** The full group's searches waited 1 ms at the median and 480 ms at the p99, though a queue stood there all the time. In `QueueRig`, eight equal callers gave 2 and 712 ms, where one caller gave 253 and 432.

**Cause.** A caller with an eighth of the waiting jobs got a queue of its own, with as large a share as the common queue that held several others. Its queue drained, it ceased to be heavy, and another took its turn. Each such change also gave the caller a new lenience at each entrance, which began at its highest.

**Fix.** A queue is divided only while some caller has far fewer jobs waiting than the typical one. The common queue then counts as several if it is longer than the heavy callers' own. An entrance has one lenience for all callers.

**Cost.** While one caller floods, a burst of the others is refused as soon as in any overload, and no longer from 1.6 times the wait. Beside a light caller, eight equal ones still wait unequally: a p99 of 320 to 515 ms in the rig, against 230.

**Test.** `SearchSchedulerTest.equalCallersWaitEqually`. Its cases with a light caller pass on the old code too.
