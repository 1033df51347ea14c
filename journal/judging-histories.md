# Judging a history

The checker must say whether tens of thousands of overlapping requests, some with no answer, fit the promises.

| Option | Why not, or why |
|---|---|
| A general linearizability search for each id | Its cost grows exponentially with the writes in doubt, and a faulted run has hundreds. It cannot judge a search, which spans ids. Not tried |
| Replay the log from the store's journal as the truth | A checkpoint need not wait for the log, so the log can lack operations. It would also trust the product's own account of what it applied. Not tried |
| Take the order from `_seq_no`, and check that it is a legal one | Chosen. Every acknowledgment and every hit names its place, so judging needs no search |

What is left open is the sequence numbers that nobody saw. Each needs its own write in doubt, and a rule is waived for an id only
where one of that id's writes in doubt could fill such a hole. On seed 2 that waived `follows_predecessor` for 546 of 9,588 writes.
Few ids and searches that read whole shards keep the holes few.

Partitions use a proxy for each process, and not firewall rules, which need root and outlive a crash of the checker. On loopback all
callers have one address, so the proxy finds the caller through `/proc`, and only for connections that meet a cut.
