# A client that read a large answer steadily was cut off

**Found by** an independent test of the clients.

**How it showed.** A 9 MB answer that was read at 2 to 40 KB a second was closed halfway, far above the least rate that the manual gives.

**Cause.** Progress was measured as what the kernel had taken. It asks for more only once a third of its buffer, over a megabyte, has left.

**Fix.** On Linux, data that TCP has sent in the last 25 s counts as progress too, for as long as the whole answer would take at the least rate. A client's own buffers still hide a very slow reader, and the manual says so. A small fixed send buffer would have shown progress everywhere, but slows every distant client.

**Cost.** None for an answer that leaves at once.

**Test.** `SlowReaderTest`.
