# A roll that waited for `/_ready` took a shard down

**Found by** a study of how the cluster would be operated.

**How it showed.** Two nodes were restarted in turn with empty disks, and a shard needed 170 s to load. Each was ready after about 40 s, and then searches got a 503.

**Cause.** A node was ready 30 s after joining whatever it had loaded, so that a broken shard could not keep the other indices out of service. It also looked only at its own copies.

**Fix.** It waits for as long as the next stop could take a shard down, unless the other nodes are unready too. [The options](../lag-and-readiness.md#readiness) are with the rule's history.

An independent test then paused the node with the last copy for 8 s, and the loading node was ready for good: an absent node was neither a holder nor one to ask. It now counts as a holder. A node that is left alone for 30 s
is ready only until another is back. Taking every verdict back like that would make the nodes of a restarted cluster flap, since each looks at the others'.

**Cost.** A roll takes as long as its copies need, and stops at a shard whose last copy cannot be copied.

**Test.** `ReadinessTest`.
