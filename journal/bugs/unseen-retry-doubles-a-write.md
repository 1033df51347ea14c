# A client's unseen retry of a 503 made one sale twice

**Found by** an independent test with the official JavaScript client, and a node that was stopped while the store was slow.

**How it showed.** A bulk with `if_seq_no` was saved and got a 503. The client sent it again by itself, and showed its caller only the 409. The shop read the stock again and took a second item.

**Cause.** Only scripts and generated ids counted as unsafe to repeat. A single write got a 503 whatever it was, so a script could run twice too.

**Fix.** `Repeats` decides for every request, as [the design](../kafka-sinks.md#what-is-safe-to-repeat) says. A single write that is in doubt and unsafe gets a 500, and such a bulk keeps its 200.

`sluice load` had a neighbouring mistake, found by reading. It took a reason for `was not saved` if it held those words anywhere, and one that is in doubt can quote them from its last attempt.

**Cost.** A program must take a 500 `unrepeatable_write_exception` as it took a 503 `may have been saved`.

**Test.** `RepeatsTest` plays such a client over every request of up to three writes, cut off at every point.
