# Long jobs that apply nothing twice

## The problem

Vendure, ElasticPress and ElasticSuite send `_update_by_query`, and the last also `_reindex`. In OpenSearch these end with their node, and nobody can tell which documents got
`stock += 1`. Our `_delete_by_query` ended with its node too. It also took one shard and one page of 1,000 at a time, and scanned the shard's whole `_seq_no` column for each page.

## Applying once, and counting truly

| Option | Verdict |
|---|---|
| `if_seq_no` on each write, and a cursor in the bucket | Nothing is applied twice, but a successor takes its predecessor's writes for conflicts. A reindex has no such condition |
| The receipts that routers use, under a fixed sender | They last 60 s, and need batches that are cut the same way every time |
| Each primary runs its own part and saves its own progress | Requests grow with shards, and a reindex still writes to other shards |
| A cursor for each pair of source and target shard, in the target's log | 400 cursors in every manifest |
| **One order of all matches, and one tally for each job in each shard's log** | Chosen. About 30 bytes in a manifest, and no request of its own |

A tally is a cumulative acknowledgment, as in TCP. So there is no outcome in doubt, no lease that safety rests on, and two runners at once only waste work.
The lease of a minute is there only so that a closed tally can be forgotten after ten.

`model/jobs.pml` has seven rules, each of which fails an assertion when it is removed. The least obvious: a runner saves its decision to end before it closes the first tally.
Otherwise its successor finds closed tallies, takes them for complete, and reports a cancelled job as whole.

## Naming the matches

| Option | Verdict |
|---|---|
| Sequence numbers, a byte or two each, as the deletion had | A document that changes loses its number. A reindex would leave it out, and an update could not name its conflict |
| The same, with further passes over newer numbers | A hot item changes again before each pass reads it |
| A cursor over ids, and the query again for each page | The query [changes its meaning](bugs/delete-by-query-grows.md) |
| A pinned checkpoint for the whole job | It holds files for days, and a successor must download them. Right for a rebuild, too heavy here |
| **Ids and revisions, listed first from one held checkpoint** | Chosen. The checkpoint is held for seconds. A reindex then copies each match as it is by then |

A listing that loses a primary starts again, for all shards. That is free of risk, since nothing has been written, but a list of billions could keep starting again.
One node also carries all of a reindex's documents. A rebuild at full scale needs a runner on each writer.

## A copy that moves

A tally guards only its own shard. If a match's id, routing or index changed between two runners' reads, as when a script computes it from a field, it was copied to both shards.
Or it was copied to neither, since the new shard's tally had passed it already. The model missed this because it fixed each match's shard.

| Option | Verdict |
|---|---|
| A conflict for every match that has changed since the listing | A live reindex would lose each item whose price changes |
| Store each round's copies in the bucket first | No conflicts, but every document is uploaded once more |
| **Save each position's shard in the job's record before its round is sent** | Chosen. A byte or two for each match of one round, and one more wait for the store in each round. The times below are from before it |

A later runner keeps to those shards. For a match that now belongs in another, it sends the first shard a write whose condition never holds. If the copy got there, the tally has passed and nothing happens.
If not, the shard counts one conflict, and a late copy is shut out. A match that the first runner passed over stays a no-op.
One that was placed and is now deleted or passed over gets such a write too, counted as a no-op. When the runner counted it, a match could be both a copy and a no-op, and the job overshot `max_docs`.

`JobsIT.aMatchThatMovesDuringATakeOverIsCopiedOnceOrIsAConflict` found a document twice before the fix. A first try moved documents only between shards that had both taken their step, and found nothing wrong.

## Statuses

The deletion answers 503 once it has deleted something. The official clients repeat a 503 by themselves, which would add to the stock again, so the other two answer 500.

## What the checks found

The first `sluice check` found eight parts left in the bucket. They were deleted by a listing, which the hostile store keeps 30 s behind. A runner now also deletes its parts by name, and the controller looks for strays whenever no job runs.

One run added one to the stock of a million listings while a reindex copied them, on three nodes. The runner was paused for 14 s, the two other nodes were killed in turn, and then all three.
Each job had four runners. Every stock was 1, and the counts were 1,000,000 updated and 1,000,000 created, with nothing else.

## Speed

One node of each engine on the same three cores of a busy machine, with 2 GB of heap and 200,000 listings of 25 words in two shards. Sluice has the standard store, and OpenSearch 3.5 a local disk and,
for the largest size, `slices=auto`. The engines alternate. Times are in seconds: medians of five, and all three runs of the largest size.

| Sluice; OpenSearch | 10 matches | 5,000 | 200,000 |
|---|---|---|---|
| `stock += 1` | 0.20; 0.02 | 0.70; 0.24 | 5.5, 4.2, 3.8; 11.8, 7.1, 7.6 |
| A new keyword | 0.19; 0.02 | 0.60; 0.26 | 10.1, 9.0, 9.1; 7.9, 6.5, 6.1 |
| Reindex | 0.33; 0.03 | 1.06; 0.19 | 8.0, 7.2, 7.2; 5.8, 5.1, 4.8 |
| Deletion | 0.18; 0.02 | 0.69; 0.10 | 3.7, 3.0, 3.0; 4.0, 3.2, 2.4 |

**The aim that none be slower is missed, but for large changes in place.** A short job waits for the store three or four times in a row, and a stored one about ten times.
The floor of a short job is one durable write, about 100 ms on this store, which is already five times the whole of OpenSearch's. Another wait is its read of the catalog, without which a node that was cut off could write through a moved alias.
Why large jobs that index are slower was not profiled. A likely cause is that a shard rests while its round's last step waits for the log. Tallies would allow two rounds in flight.

| Change | Gain by itself |
|---|---|
| A reindex sends a round's gets as several requests, since one request's batches each wait for the log in turn | 200,000: 10.3 to 7.2 s |
| The first pages join the second, and an update or deletion starts with a full round | 5,000: 0.92 to 0.70 s for stock, and 0.99 to 0.69 s for a deletion. Not alternated |

Eight clients wrote listings to the same two shards meanwhile, for about 10 s in each case. Steps queue for a turn one at a time, so a write waits for at most one.

| Unthrottled job | Acknowledgment p50, p99 | Until searchable p50, worst of about 50 |
|---|---|---|
| None | 106, 221 ms | 0.70, 0.99 s |
| `stock += 1` | 109, 245 ms | 0.71, 1.06 s |
| A new keyword | 133, 294 ms | 0.75, 1.46 s |
