# A roll that waited for `/_ready` took a shard down

**Found by** a study of how the cluster would be operated.

**How it showed.** Two nodes were restarted in turn with empty disks, and a shard needed 170 s to load. Each was ready after about 40 s, and then searches got a 503.

**Cause.** A node was ready 30 s after joining whatever it had loaded, so that a broken shard could not keep the other indices out of service. It also looked only at its own copies.

**Fix.** It waits for as long as the next stop could take a shard down, unless the other nodes are unready too. [The options](../lag-and-readiness.md#readiness) are with the rule's history.

**Cost.** A roll takes as long as its copies need, and stops at a shard whose last copy cannot be copied.

**Test.** `ReadinessTest`.
