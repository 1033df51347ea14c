# A store that takes seconds

## The problem

[Learnt patience](slow-store.md) coped with a store that adds 4 s to each request. At 6 s it counted as down, since the client gave every request up after 5 s, and so never saw an answer to learn from.
On 300 machines a store that was only slow also had 112 nodes taken for cut off from it, and replicas' downloads of packs timed out eight times and more.

A proof lasts 10 s from when its read was sent. So the limit is a store that takes 10 s, less the gap between two reads. Reads that follow each other halve it.

## What stood in the way, in the order found

Four nodes, four shards, 30 searches and 10 writes a second, and 6 s added to every request. Each row is one run on three busy cores, and has the changes above it.

| Change | Searches answered in the first minute | In the 45 s after |
|---|---|---|
| Before | 15%, and none after 10 s | |
| The client learns its timeout, reads of heads overlap, and writes wait for their checkpoint | 75% | |
| The controller reads the roll, in place of writing it, once it knows that the store is slow | 71% | |
| A slow answer's time does not count as failing | **34%** | |
| Such a node is no witness that the store is well, either | 65% | 52% |
| A write that only renews the lease stops between its two steps | **91%** | **100%** |

- **The client** adds one and a half times the slowest recent reply to its timeout. To see that reply, one request that has timed out stays connected for 20 s, though its caller has had its failure.
- **Writes** take 20 s, and over half get a 429. Without the hold, the simulator's replica refused for 2 to 3 s of each minute at 4 to 6 s. With it, it refused nothing after the onset until 7 s.
- **The roll was the surprise.** A controller whose read is 3 s late writes the roll instead. On a slow store each step of that is checked again, so it took 24 s or failed, and each read that met it went round twice. The lease lapsed, and searches then waited for the catalog.
- **The fourth row was a wrong guess.** Nodes that had had one slow answer looked well, so the writer, which had not had one yet, was failed over.

| Other ways to time out | Why not |
|---|---|
| A longer constant | Every lost connection then waits that long |
| Wait longer while no request at all is answered | After a real outage every request is in a long wait, and writes resume up to 15 s late |

## Slow for many

Among 300 nodes one always has a good moment, so any other that had waited 3 s was blamed. Now it gets 10 s if three nodes, and one in 50, have lately waited 1.5 s *and then been answered*. A zone that is cut off has no such nodes.

A pack's download that ran out of time began again from its first byte, and the abandoned try was never cancelled, so it went on taking the link. Tries now fill one buffer, and end when they are given up. Neither change has run on many machines.

## A start in an outage

The node opens its port once the store has failed it for 5 s, and answers 503 with the reason. Opening it at once would end the wait of every script that takes an open port for a started node. It was ready 4.2 s after the store's return.

## What is left

- When the store goes from prompt to 6 s at once, searches are refused from 10 to 15 s, while the first reads are sent again too soon.
- A get from the primary takes 7 s or more.
