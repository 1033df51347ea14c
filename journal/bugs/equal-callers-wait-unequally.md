# In an overload, some of several equal clients' searches passed and the rest waited long

**Found by** a run on 32 machines, whose eight generators were eight callers.

**How it showed.** The full group's searches waited 1 ms at the median and 480 ms at the p99, though a queue stood there all the time. In `QueueRig`, eight equal callers gave 2 and 712 ms, where one caller gave 253 and 432.

**Cause.** A caller with an eighth of the waiting jobs got a queue of its own, with as large a share as the common queue that held several others. Its queue drained, it ceased to be heavy, and another took its turn. Each such change also gave the caller a new lenience at each entrance, which began at its highest.

**Fix.** The common queue counts as several if it is longer than the heavy callers' own, and an entrance has one lenience for all callers. Eight callers then gave 148 and 412 ms in the rig.

The first fix also left a queue undivided until some caller had far fewer jobs waiting than the others. An independent test of the queues found that such a caller then waited behind the whole flood, for 3.5 s, or was refused at the entrance and so never noticed. That rule gained little beside the two above, and is gone.

**Cost.** While one caller floods, a burst of the others is refused as soon as in any overload, and no longer from 1.6 times the wait.

**Test.** `SearchSchedulerTest.equalCallersWaitAlike`, and `aCallerWithOneConnectionPassesFloodsWhoseQueuesAreSecondsLong` for the first fix.
