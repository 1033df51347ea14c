# A node without the store passed `/_ready` while it refused everything

**Found by** an independent test of the cluster.

**How it showed.** One node lost the store. After 30 s its catalog was too old for any request, and its load balancer kept sending to it. A node that could be called but could not call stayed ready too.

**Cause.** A member stayed ready while the controller probed it, so that an outage of the store would not empty the pool. Nothing told an outage from one node's fault.

**Fix.** A node whose read of the catalog has had no answer for 5 s has up to eight others read it. If half of them can, it is not ready. Neither is one that the controller probes, and that reaches none of those others. On real processes the node left 9 s after the cut, and an outage for all took none out.

**Cost.** A new call between nodes, made only during such a fault. Nodes of 0.4.0 do not answer it, and count as unable to read.

**Test.** `CutOffWatchTest`.
