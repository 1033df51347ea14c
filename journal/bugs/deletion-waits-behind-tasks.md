# On a busy node, a large `_delete_by_query` took a newer document

**Found by** `sluice check`, in two of the first three short runs with its story of [requests that are given up](../kinds-that-found-bugs.md).

**How it showed.** A deletion that was large, pipelined or half closed reached a node on overloaded cores. A match that was written 300 ms later was acknowledged, and then deleted. No fault was needed.

**Cause.** The kernel cannot date such a request, so it was taken to be no older than [its network thread's last tick](deletion-after-unseen-pause.md). But a tick is a task, and Netty runs tasks for a second or more before it looks at its sockets again. A connection may also wait to be accepted, by another thread. A build that logged both ages showed one of 6.7 s that passed for 2.0 s.

Busy cores alone did not show it: one node with no other clients lost none of 1,520 matches.

**Fix.** Each tick sets a timer, which runs only after the next poll. A request may be as old as the last tick whose timer has run. Until a connection's first poll it may be as old as the connection, and one that lay right behind another is as old as that one.

On busy cores an older case of the test then failed too. The decoder told of bytes after a request only once its handler had run, which is where a deletion reads its age. The test read it a moment later, and so mostly passed. The decoder now tells first, and the test reads the age in the handler.

**Cost.** On such a node more of these deletions get the 503 that deletes nothing. A timer for each connection, and one for each tick of a thread with clients.

**Test.** `IntakeTest.aRequestAgesWhileItsLoopHasTimeOnlyForTasks` and `aRequestAgesWhileItsConnectionWaitsToBeAccepted`. Both fail without the fix. With four times the story's pace, the check lost 4 of 562 such matches before the fix, and none of 1,384 after it.
