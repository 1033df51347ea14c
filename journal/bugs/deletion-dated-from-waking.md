# A `_delete_by_query` that waited out a short pause was dated from its end

**Found by** an independent record of the core under faults.

**How it showed.** A node stood still for 1.2 s with a deletion in its socket, and a match was written elsewhere 200 ms after it had come. That was deleted if the client had closed the connection, ended TLS, sent `Expect: 100-continue`, or sent more than the socket holds.

**Cause.** The kernel was asked only when the handler ran, by when the socket could be closed, and "not known" was taken for "did not wait". The kernel also dates only a connection's last byte. And a pipelined request did not age at all until the answers before it had left, which put off a write's 30 s too.

**Fix.** `Intake` dates each request as it is decoded, and the kernel's answer is kept from when it was whole. That answer is doubted if there is none, if the node may have held the body back, or if anything followed the request. The request may then be as old as the network thread's last sign of keeping up, which it now gives every 50 ms while it has a client. A match from that stretch makes it a 503.

The first version looked for what followed after one task. It missed the end of TLS once in two tries, probably since the pause fell between a read and the next poll. A write that seems to have waited now lets the sockets be polled first, and 24 tries of 24 spared the document.

**Cost.** That 503, which deletes nothing. A network thread with a client wakes 20 times a second, where it was twice. All sixteen at that pace took 3.4% of a core against 0.6%, on a busy machine, so the others keep the old one. Each request costs a few more readings of the clocks.

**Test.** `IntakeTest`, the last four of `ArrivalTest`, `StandstillsTest.aLoopIsBehindAfterShortPausesUntilItHasHadTimeToCatchUp`, and the large body in `PausedRouterIT`.
