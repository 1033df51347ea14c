# Failover and restart times

These are for nodes with two cores each, at commit `9911fa6`. Three nodes hold five shards of 31,250 items, with TLS and the
standard store. Each has a node's share of the [standard traffic](../../docs/testing/benchmarking.md): 312 updates/s for the writer, and 270 searches/s
for each replica. The store, coordinator and generator share the same six cores. The machine was an AMD EPYC VM that other work
slowed by up to half, and each figure is one run.

```sh
bench/failover.py kill --dir /dev/shm/f            # or pause, stop, move, moves, merge, restart
bench/failover.py rolling --dir /dev/shm/f --after 150
```

| Event | Target | Measured | Without the warm-up (`12a85a6`) |
|---|---|---|---|
| Writes resume after a kill | 2 s | 0.86, 0.86 and 1.54 s | 1.16 and **2.23 s** |
| After a pause | 5 s | 3.82 and 4.23 s | **5.24 s** |
| A primary is moved: writes wait | 1 s | 0.55 s | |
| Rolling restart, 20 s between nodes: writes wait | 1 s, no failure | 0.89 s, no failure | |
| Routed p99 in the worst 2 s while every shard merges to one segment of about 85 MB | 50 ms | 16 ms, from 6 ms | |

Misses are in bold. The merge is from a slightly earlier commit. A partition was not
timed here; [scale.md](scale.md) has it, and the others, on separate machines. A bulk that is sent to the very node that is killed
or paused fails, and its client must send it again.

After a kill, the verdict takes 0.1 to 0.4 s and the claim about 0.4 s of store requests. The rest is the replay, the first
checkpoint and the first log slot. A pause adds the 3 s of silence.

## On busy cores

A takeover takes about 1.6 s of CPU, and more with more updates to replay. The writes that waited are then served oldest first; [the journal](../takeover-time.md) has timelines.
These runs had two endless loops on each core, on a host that other work had overloaded too.

```sh
bench/failover.py kill --dir /dev/shm/f --busy 2 --searches 1000 --updates 1500 --before 35 --after 12 --step 2
```

| Event | Target | Measured |
|---|---|---|
| All five primaries are moved, 15 times in each of three runs, at 312 updates/s (`67d4152`): writes wait | 1 s | 0.79 to 0.94 s at most |
| Writes resume after a kill, at 1,500 updates/s (`e5b1d3e`) | 2 s | **2.1, 2.4 and 3.8 s** |

For these figures, `up` was changed to start each process with `setsid`, so that Linux schedules it as a group of its own, as
it does a container. Without that, the verdict on a killed node took **1.6 to 3 s**: the kernel frees a process's memory before it
closes its connections, and does so at the low priority of the last thread to end. So do not run a node in one session with other busy programs.

## A node that has just started

A new process needs about twice its usual CPU for a search, and its compiler half a core more. Two cores cannot carry a full share like that,
so a node starts slowly:

| Stage | Its copies | Lasts |
|---|---|---|
| It catches up | Serve as soon as they have loaded: when a search names the node, or no other copy can answer | |
| It rehearses searches and writes on a scratch shard in `DIR/scratch`, through HTTP, TLS and the transport on loopback ports of its own | `INITIALIZING`, with the reason `warming up`. Other replicas keep their searches | Until `--warm-up-rounds` (64) are done, at most 20 s |
| It takes its searches back, a fifth of its copies at a time | `STARTED`, one after another | A step comes after 2 s in which it used under half its cores, or else after 10 s |

So health is yellow for up to a minute after the copies serve, and about 30 s in our runs. These times scale with `--slow-start` (`60s`).

A copy waits only while a warm replica of its shard serves. With one replica, or after a restart of the whole cluster, nothing waits, and searches
queue for the first 15 to 45 s at the loads below. If the warm replicas have had searches queueing for 2 s, half the node's copies start at once.

| Routed p99 in the worst 5 s, from when the node is back | With the slow start | Without |
|---|---|---|
| One replica killed and started, 270 searches/s for each replica | 17 ms (`e2ee931`) | **1,851 ms** (`e8f80e5`) |
| The same at 450/s | 23 ms (`4352f59`) | |
| The same at 1,500/s | **75 ms** (`4352f59`) | **5,112 ms** (the same, with `--slow-start 0s`) |
| Rolling restart, each node once the last is green | **52 ms** at 450/s (`13075b2`) | **1,319 ms** at 270/s, with 20 s more between nodes (`e8f80e5`) |

The target is 50 ms. No search failed in the first column, and the rolling restart failed no write and kept none waiting over 0.66 s. Copies served
4.9 to 7.8 s after the process started, in the eight restarts since a node catches up first. The 5 s with the kill itself had a p99 of 0.2 to 0.5 s either way.

| Other measures | Effect |
|---|---|
| Rounds that are left, or all of them if it could not wait, rehearse only writes, at a tenth of a core | A replica's first failover runs compiled code |
| It exercises TLS's cipher | Its first downloads use the processor's AES instructions |
| For 30 s after it returns, and while its copies wait, it is the last choice as its group's writer | Primaries go to a warm node if there is one |
| On Linux the optimizing compiler runs at a lower priority than searches | It gets what they leave |
| The compiler inlines less | Half the compiler's work, for 2 to 7% more CPU in a warm search. `SLUICE_JAVA_OPTS='-XX:FreqInlineSize=325 -XX:InlineSmallCode=2500 -XX:MaxInlineLevel=15'` undoes it |

## Starting faster

`bin/train` runs a small cluster on loopback for a minute, and writes the JDK's ahead-of-time cache (90 MB) beside the jars. Nodes then
use it. In four pairs of starts side by side, a node listened after 5.2 to 6.8 s with it and 5.6 to 8.5 s without. It does not shorten
the slow start.

Run it on each machine, and again after upgrading Sluice or the JDK. With a cache that does not fit, the JVM logs that and starts without it.

## On one large machine

On one 32-core machine that was busy with other work, with the standard store, nearly empty shards and a light load of
writes and searches. The figure is the longest that a request waited. No request failed.

| Event | 4 nodes, 4 shards, 2 replicas | 12 nodes, 16 shards, 3 replicas, cap of 120 |
|---|---|---|
| No fault | 0.24 s | 0.30 s |
| Writer killed | 0.94 s | 0.95 to 1.34 s (5 kills) |
| Writer killed while the coordinator is down | 0.92 s | |
| Writer and controller killed together | 1.12 s | |
| Writer paused | 3.6 s | 3.9 to 4.0 s (3 pauses) |
| Writer cut off from the store | | 4.1 s |
| Controller paused | | 0.28 s |
| Writer and controller paused together | | 5.3 s |
| Primary moved, writer drained, rolling restart | 0.31, 0.68 and 0.46 s | |

`mvn -Dquick verify -Dtest=None -Dit.test=OperationsIT` prints the first column. The second comes from `sluice up --nodes 12 --zones 3
--coordinators 3 --store-rps 120`, signals sent to its processes, and three clients that each repeat a bulk of 40 and a search.
