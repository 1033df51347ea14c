# A dropped node cannot return while the coordinator is down (open)

**Found by** an independent test of membership.

**How it shows.** A node, or one side of a partition, is out of reach for longer than `--replace-after`, and is back while the coordinator is down. It stays not ready and its copies refuse until the coordinator returns. The other nodes serve.

**Cause.** A controller probes only its layout's nodes and those that the coordinator lists.

**Why it is open.** No fix has been tried. The node could call the controller that the roll names. But a dropped name is free, and only the coordinator keeps two processes from taking it.

**Test.** `known-issues/dropped-node-needs-coordinator.py`.
