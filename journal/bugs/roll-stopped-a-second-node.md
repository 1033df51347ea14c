# A roll stopped a node while another was down

**Found by** an independent review of the chart.

**How it showed.** `helm upgrade` deleted a ready pod while another was not ready, although the disruption budget refused that very stop. The chart also left the JVM to count the whole machine's cores, and an unquoted tag such as `1.10` became `1.1`.

**Cause.** A StatefulSet deletes its pods, and a budget binds only evictions. With `Parallel`, which nodes need in order to start, it waits just for pods of higher numbers.

**Fix.** An admission policy holds the roll's deletions to the budget. Three other ways fell short: `maxUnavailable` needs a feature gate, a check at the upgrade's start misses a pod that fails later, and a job that evicts pods breaks `kubectl rollout`. The first policy let any deletion with a grace period of 0 pass, as `--force` has. It failed, since the API server itself sets 0 for a pod without a machine. It now tells `kubectl` by its propagation policy. The chart also passes the request for CPU as `SLUICE_PROCESSORS`, and refuses a tag that YAML has made a number.

**Cost.** Kubernetes 1.30, and the right to make a policy. Helm makes it after the StatefulSet, so the first step of the upgrade that brings it is unguarded.

**Test.** `lab/chart/check.py`, which no longer sets the count of processors itself.
