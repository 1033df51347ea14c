# What lag and readiness mean

## Lag

A copy measured its lag from the moment that it learned of a newer checkpoint. Reading that code showed the hole: a copy
cut off from both the store and its primary learns of nothing, so it would report 0 while it fell minutes behind.

| Option | Why not |
|---|---|
| Compare the primary's publishing time with the replica's clock | Nothing else in Sluice compares two machines' clocks |
| Always report the age of the proof | A healthy copy would saw between 0 and 3 s, which is the alert's threshold |
| Let the primary report its replicas' lag | A primary does not know why a replica is silent, and its figures vanish in a failover |

So lag is the known lag, or the proof's age once that passes 5 s. This overstates an idle shard. The views that hear from
every node correct that case with the primary's checkpoint; a node's own metrics cannot.

Metrics are by index and not by shard. At 134 copies a node had 230 series of its own; six for each copy would add 800.

## Readiness

The first rule was "has joined". After a restart of the whole cluster, that sends traffic to nodes that can only answer 503.
The opposite rule, "all my copies serve", is worse: a store outage or one new index would empty the pool, and with it the
searches that accept stale answers. The third rule waited once, after the start, and for at most 30 s.

That limit [let a roll remove every copy of a shard](bugs/ready-with-nothing-loaded.md). One probe answers two questions: a balancer's "can it take requests?" and a roll's "may I stop the next?".
They conflict only when waiting would empty the pool, and a node can see whether it would.

| Option | Why not, or why |
|---|---|
| A longer limit, or a second probe for rolls | No limit fits 50 GB and a slow store. A StatefulSet has one readiness probe, and the default must be safe |
| The next node's stop waits | Its supervisor kills it when the grace period ends |
| Wait while its own copies make progress | A store that stalls for 30 s lets the roll go on. So does a copy that the controller has moved to a third node, after an absence or 60 s without progress |
| Wait while another node has the last copy | Safe. But after a restart of the whole cluster, a shard that survives on one disk would leave only that node ready |
| That, but only while at least half of the other nodes are ready | Chosen. In a roll they all are |

The layout does not say whether a primary serves, and stands still without a controller. So after the 30 s a node asks the shard's holders each second, and a fixed sample of eight nodes whether they are ready.
A silent node counts as ready and as holding the last copy, which errs towards waiting. An ordinary start is over before that and makes no call.

The price is that a node which starts during an outage waits for shards that are down to one copy, though it could route requests. It answers other nodes meanwhile.

## Closing the port

One request in 113,000 was reset during rolling restarts. We blamed the kernel's accept queue, and wrote it off as what every TCP server does. That was
a tenth of it. Vert.x takes a server's handlers away first and closes its socket last, and in between it accepts connections only to close them.
With eight clients opening about 1,000 connections a second on two cores:

| How the port closes | Connections cut off in 100 stops | Verdict |
|---|---|---|
| Vert.x's own shutdown | 48 | |
| The socket first, then each listener in its turn on its event loop | 5 | Kept |
| Before that, bind the socket to an interface that does not exist, so that the kernel refuses new connections and keeps its queue | 0 | No: it needs a Linux system call and two private methods of the JDK |
| Drop new SYNs with a socket filter | Not tried | Each dropped client would wait a second to hear that it is refused |

What is left depends on the rate of new connections: a burst of 2,000 a second, aimed at the closing of a node on busy cores, met 307 resets in 7 stops. The third row was [built later](bugs/restart-resets-connections.md).

The larger fault was elsewhere. `/_ready` had said 503 for only 0.3 s when the port closed, which no load balancer would see. It now says so for 5 s. We meant to skip
that wait on a node that nobody had asked, but the launcher asks every node, so it is a plain option, and a local cluster sets it to zero.

## Verifying a live bucket

Cleanup can remove an object between the read of a head and the read of a file. Registering the check as a copy would pin
the checkpoint, but would need a running cluster and would write to the bucket. A problem is damage only if a second look,
starting again from the head, meets the same one. Files that passed are not read twice.

## Lag after a slow load

With slow reads, or after a restart, the reported lag was seconds too high. After applying a checkpoint, a copy counted from when it had begun to apply it. That
is the earliest at which it can have heard of the next one, which may have come at the very end. It now keeps the time at which it heard of each checkpoint that it lacks.

That was not all of it. With 1.5 s added to a replica's reads, one sample was still 2.9 s too high: a status is up to 200 ms old, so it showed the whole of a
lag that had just ended. The end of a long lag now renews the status. Of 368 samples beside a polling client, the worst were then 0.2 s low and 1.05 s high.
The high ones were one stretch, probably a checkpoint that changed no document.
