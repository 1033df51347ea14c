# A running node's clone served beside it for ever

**Found by** a review of the known issues, which doubted our "no fix is possible". It was shown only by reading, since we cannot clone a running JVM.

**How it showed.** The machine of a one-node cluster is cloned with its memory, and the process runs on in both. Each acknowledges refreshes and moves of aliases that the other's searches miss.

**Cause.** A lone controller renews its lease by reading the roll, which named both copies alike. Neither ever wrote it.

**Fix.** A lone node writes the roll's next version every 30 s. Only the controller counts the versions of its epoch, so one that it has not sent was written by a copy of itself. It reads the roll every second, and then ends its leases and exits. If both send the same version at the same instant, the loser writes later, so they differ the next time.

We had thought that this needs a random number, and so a kernel that reseeds after a clone. The order of the two writes is enough.

**What stays.** Those 30 s, and a clone that is restarted while the original cannot reach the store. [Neither can be ended](../cloned-machines.md#why-the-last-two-cases-stay) without giving up a promise.

**Cost.** A lone node makes one change of the roll, which is six writes, every 30 s, but not while the store throttles. Larger clusters make none.

**Test.** `ClonedMachineTest.ofTwoRunningCopiesOfAProcessOneWritesTheRollAndTheOtherStops`.
