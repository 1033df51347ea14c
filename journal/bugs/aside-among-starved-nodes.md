# A node stayed aside for 100 s among nodes that were as starved

**Found by** an independent test of rolling upgrades.

**How it showed.** It failed `/_ready` and held up the roll. Its message gave a round trip that was quicker than the others'. The causes were found by reading, and the first shows in the simulator.

**Cause.** To return, a node had to get 30 ms of a processor within 75 ms, which no node can on crowded cores. And the message quoted the trip after which the group could spare it, which need not be a late one.

**Fix.** At every fifth failure its mates do the same work, and the best of them is the measure. Mates that are too busy to answer count by their silence, which my first try overlooked. The message quotes the last late trip.

**Cost.** 30 ms of a processor on each mate every 5 s, while a node is aside for want of one. Nodes of 0.4.0 refuse that call at once, which changes nothing.

**Test.** `SlowNodeTest.aNodeReturnsIfItsMatesGetAProcessorNoSooner`.
