# A planned restart reset connections

**Found by** the project's own rolling restarts, and left open. Clients that open a connection for each request showed it again.

**How it showed.** Six restarts of three nodes cut off 11 of 18,000 requests, after they had been sent.

**Cause.** There were three. We knew only the first, and with it alone fixed as many requests failed as before.

| When | What |
|---|---|
| The port closes | The kernel resets the connections in its queue |
| `sluice start` | It listened on the port for a moment, to see whether it was free |
| The port opens | Vert.x binds it before it has registered anybody to pass connections to, and closes those that come in between |

**Fix.** A stopping node first ties its socket to an interface that does not exist, so that the kernel refuses new connections and keeps its queue. It closes once it has accepted nothing for
300 ms. We had turned that down for needing private methods of the JDK, but Netty's own sockets take any option. The launcher binds without listening. The accepting thread is held until Vert.x is ready.

**Cost.** A stop takes 0.3 s longer. The first part needs Linux 5.7.

**Test.** `RestServerTest.aConnectionInTheKernelsQueueOutlastsThePort`, `RestartIT`.
