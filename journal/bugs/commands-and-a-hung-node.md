# `status` and the other commands failed or stood with one node hung

**Found by** an independent test of the operator's tools.

**How it showed.** With one of three nodes paused, `status` failed after 10 s or stood for minutes in 5 of 12 runs.

**Cause.** The client marked a node down when a connection failed, but a hung node accepts connections. Each call had the same odds of choosing it.

**Fix.** `Liveness` asks every node for a sign of life each second, and a node is used only once and while it answers. Opening a connection returns with the first answer.

**Cost.** One `GET /` a second to each URL, while a command runs.

**Test.** `HungNodeTest.aCommandAsksOnlyTheNodesThatAnswer`.
