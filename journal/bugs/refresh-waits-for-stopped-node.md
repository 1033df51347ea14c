# A refresh waits 10 s for a node that has stopped as planned (open)

**Found by** an independent test of the operator's tools.

**How it shows.** After a replica's node stops, a write with `refresh=true` or `wait_for` takes 9 to 11 s. It is saved at once, and other writes do not wait. 0.2.0 does the same.

**Cause.** A refresh promises that every copy has the write or refuses. A writer cannot tell a stopped node from one that is cut off and still serves, so it waits until any proof has run out.

**Why it is open.** We thought through two remedies, and built neither. A farewell from the node says nothing of its next process, which may prove an older checkpoint without reaching the writer.
A refused connection is also what a firewall gives, or a node that has come back on another port. Either would trade a wait for a stale answer.

**Test.** `known-issues/refresh-waits-for-stopped-node.py`.
