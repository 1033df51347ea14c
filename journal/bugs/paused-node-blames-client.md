# A paused node blamed its clients for stalled bodies

**Found by** an independent record of requests under faults. Release 0.3.0 has it too.

**How it showed.** A node was paused for 35 s between the heads of 40 writes and their bodies. All got a 408, though each body had lain in its socket throughout. Clients do not retry a 4xx.

**Cause.** After a pause the network thread runs its timers before it reads.

**Fix.** The verdict comes 200 ms after the timer, so the sockets have been read. Asking whether the timer was late would miss a pause that ends just as it is due. Such a write then gets the 503 of any that waited 30 s.

**Cost.** None.

**Test.** `PausedRouterIT.aBodyThatArrivedDuringAPauseIsNotCalledStalled`.
