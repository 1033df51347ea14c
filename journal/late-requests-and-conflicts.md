# Three issues that no node can fix

Each of these has a case under `known-issues/`. We looked at each once more for a fix, and record here why there is none.

## A deletion by query that a proxy holds up

Take two histories. In the first, a client sends a deletion, a proxy holds it, and a matching document is written. In the second, the document is written first, and the client then sends the deletion. The node gets the same bytes on a new connection at the same instant in both. In the second it must delete the document, since a deletion takes what matched at its start. So it deletes it in the first too.

| Idea | Why it fails |
|---|---|
| Spare whatever was written in the last 30 s | It breaks the second history, which is the usual one: write, refresh, delete |
| Date the request by its connection or by the kernel | [Done already](bugs/deletion-after-unseen-pause.md), for time that it waits in the node's own socket. A proxy opens its connection when it lets go |
| Read `Date` or `X-Request-Start` | OpenSearch's clients send neither. The proxy that is at fault would have to stamp it, by another clock |
| Require a token from an earlier answer | Every existing client would be refused |

The outcome is also linearizable: the client had no answer yet, so its deletion was concurrent with the write. Only a client that takes a timeout for a failure is misled.

## A frozen machine that carries out an old request

A machine whose clocks all stood still gets the request as it wakes. That is the same as the proxy's case, with the hypervisor as the proxy.

This one looked more hopeful, since the rest of the cluster does know that the node was away. The node could refuse what arrives just after it learns so. But the request does not wait in the node. It waits in the client's kernel, which sends it again at growing intervals, by default up to two minutes apart on Linux. Any window that is short enough to live with lets a later retransmission through. And a node that was merely cut off from its peers for a moment would refuse good writes.

| Idea | Why it fails |
|---|---|
| Close every connection on learning of the absence | It stops a retransmission on an old connection, but only if the node learns before that arrives, and a load balancer that opens a new one gets through. The case's relay is such a balancer |
| Compare the wall clock with a peer's, to see the freeze | It shows that there was one, and not which requests are older than it |
| Have the primary refuse a write that is older than the document | The node dates the request from its arrival, which is after the newer write |
| Drop a write whose client has closed the connection | The manual promises that a write runs to its end, and a proxy hides the close |

The first two ideas were each half of [a later fix](bugs/frozen-machine-writes-late.md), which leaves only the balancer's new connection. There, only the client knows when it gave up. With `if_seq_no` or an external version it says so, and the late write gets a 409.

## A job that answers 409 after it has written

A 4xx is promised to change nothing, apart from this one. OpenSearch answers 409 in this case, its REST tests require that, and its clients act on the status.

| Idea | Why it fails |
|---|---|
| Check every match first, and write nothing if one conflicts | That passes the case, whose conflict is there from the start. A conflict that comes one step later gives the same 409 after writing, so the promise would be no truer. It also reads every match twice |
| Lock the matches | A job can run for hours, and sellers' writes would wait or fail |
| Undo what was written | Searches and other writers have seen it, and versions cannot go back |
| Answer 200 or 5xx | Callers that expect a 409 would miss the conflict, or send a script's update again, and apply it twice |

The body's counts are exact, and the manual names the exception. With `conflicts=proceed` the job answers 200.
