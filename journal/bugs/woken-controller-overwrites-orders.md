# A woken controller overwrote its successor's roll

**Found by** a reading of the code in an independent test of the operator's tools, and shown in the simulator.

**How it showed.** A controller woke from a pause and stored its old roll, without the orders that its successor had acknowledged. A stop of the whole cluster before the successor's next check would lose them.

**Cause.** It replaced any roll before its probes had told it that it was outranked. A write that landed late did the same, until the roll was [written with `If-Match`](paused-cluster-wakes.md).

**Fix.** A controller that meets a later epoch waits a second, and writes only if it is still in office. It must still write then, since the majority's controller has to undo the roll of a node that held office alone.

**Cost.** That undoing is a second later.

**Test.** `SuccessionTest.aControllerThatWakesUndoesNoOrderOfItsSuccessor`.
