# Connections that sent probes and read nothing ended a node

**Found by** an independent test of limits and memory.

**How it showed.** About 1,200 connections each sent 900 `GET /_ready` at once, which needs no password, and a node with a small heap ended. They were never closed.

**Cause.** That answer was not sent by way of `Outgoing`, which cuts off a client that reads nothing. And one read is decoded into all the requests that it
holds, which count nowhere, and nor do their answers.

**Fix.** The probe's answer goes the usual way. `Pipelining` counts each request until its answer has left, and closes a connection that is beyond its share when the server has
no room left. Counting them in the memory budget would have let clients with no password fill it. A first try counted them only until they were answered, and a heap histogram then showed that the answers were the larger part.

**Cost.** One more handler for each message of a connection.

**Test.** `SilentClientsTest.aClientThatSendsAheadAndReadsNothingIsCutOffAtOnceAndItsRoomComesBack`.
