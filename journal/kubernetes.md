# The Helm chart

**The problem.** A platform team's review stopped at "nothing ships for Kubernetes". No container can run on our machines, so the chart also needed a test that is more than a check of its syntax.

## How a node learns its zone

| Option | Verdict |
|---|---|
| A StatefulSet for each zone, with the zone as an argument | Our first design, and the simplest. But Helm rolls all the sets at once, and a disruption budget does not hold a rollout back. A group has nodes in every zone, so three of a shard's four copies could stop together |
| The pod's own topology labels, through the downward API | No privilege is needed, but the API server of our test, 1.34, does not set them by default. A node would get an empty zone, and place copies as if there were none |
| **One set, and a first container that asks the API** | Chosen. It costs a cluster role that may get nodes. The token is mounted in that container alone, and a machine without the label fails the pod |

With one set, the existing rule for readiness does the rest: a restarted node is unready while stopping the next could take a shard out of service.

## Smaller choices

- **Liveness is the port.** `/_ready` may say 503 for an hour, and also when a node is only slower than its peers. A restart would mend neither.
- **No setting for the heap.** The JVM's default is a quarter of the container's limit, which is what the manual advises.
- **The autoscaler reads the search-only pods alone.** The documented signal is the mean over all replicas, but that needs an external metric and a formula. Searches are balanced within a group, and these nodes join the busiest, so their own load stands for it. That costs one such node at all times.
- **Prometheus finds pods by DNS.** A ServiceMonitor needs a custom resource that our test cannot validate, and scrapes by address, which the certificate does not name.

## The test

Rendering the chart and reading it back would only repeat it. So the test runs etcd, the API server, four controllers and the scheduler, with eight machines that are only records. Six are in one zone, so that a spread over machines alone would fail.
A small stand-in for the kubelet runs the scheduled pods under bubblewrap. The first container really calls the API with its service account's token, and evictions really meet the budget. It took 86 s on a busy machine.

It shows nothing of the image's build, DNS, volumes or the autoscaler's loop, and [the manual](../docs/operate/kubernetes.md#what-is-tested) says so.
