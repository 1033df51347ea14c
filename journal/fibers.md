# Protocol code runs on fibers

## Problem

The protocol has to run unchanged in a deterministic simulation, and it is full of loops around requests: seal, read ahead, retry until the outcome is known.

## Options

We weighed these on paper and built only the last.

| Option | Trouble |
|---|---|
| Pure state machines that return commands | Each loop becomes a set of states, and the glue that runs the commands is where races live, untested |
| Futures on one event loop | Deterministic, but a takeover's four steps turn into nested callbacks |
| Threads and locks | Readable, but a simulator cannot own the schedule |
| Fibers: blocking code, one running at a time, giving way only in `waitFor` | Needs a scheduler for each side |

## Choice

Fibers. In production they are virtual threads that hold one lock (`ThreadFibers`, 80 lines). In the simulation they are the JDK's continuations, an internal API that only the tests use. The protocol has no locks except in the log's append, which request threads call.

The cost is that nothing heavy may run on a fiber. Lucene, disk and the encoding of log slots go to worker threads.

A schedule of about 100 simulated seconds takes about 40 ms of one core.
