# Bugs found by the checks

## By `sluice check`

| Found in | What | Fix |
|---|---|---|
| The checker | It failed any acknowledgment while a write from 13 s before was unpublished. Stalls of 8 s and 16 s with one publication between them broke that and kept P3, whose 10 s start again at each publication. So an acknowledged write can be unsearchable for about 20 s before the 429s begin | The rule now needs 13 s with no publication at all. Alone, that would pass a primary that kept publishing an old state, so `published_in_turn` lets a write miss only one publication |
| The checker | `no_crash` failed on seeds 4 and 9. libfaketime was loaded into the launch scripts too, which shared its semaphore, and a restarted node sometimes ended before Java began | Only the JVM gets the library |
| The checker | `bucket_is_clean` failed on seed 8. The bucket was clean for a moment after 3 s, so the checker stopped the cluster, just as quiet files were being stored again | It also waits for three grace periods with no change in the store |
| The product | `stalled_primary_refuses` failed on seeds 13 and 20: writes were acknowledged 13 and 15 s into a stall. The 10 s were counted in heartbeats, to leave pauses out, and on a starved machine heartbeats run slow | Real time, from the instant the checkpoint was due. A primary looks for its seal before it refuses |
| The product | The same rule failed on seed 16 after that fix: a write was taken while an earlier one had been unpublished for 200 s, through a store outage. The 10 s started again with each checkpoint | They run from the oldest unpublished write, which also ends the 20 s case in the first row |
| The launcher | Four of ten runs ended on "another program has taken the port". A killed JVM counts as ended while its last threads still hold its sockets | `start` waits for the port |

## By other checks

| Found by | What | Fix |
|---|---|---|
| `PausedPrimaryIT` | A primary that woke after a failover answered 429, since it had not published for 15 s | First the heartbeat clock above, which was wrong; now the look for its seal |
| The simulation | Unfinished multipart uploads of packs were never aborted (23 of 100 schedules) | A pack is always one PUT |
| Review, then the simulation | A copy deleted old files only after a successful load, so a disk full of them never recovered (18 of 300 schedules) | It also tidies after a failed load |
| Review | A replica cut off from its primary alone never reported, and pinned objects without bound | It is dropped after 10 minutes |
| Review | Forgetting a released entry could overwrite a later term's | The higher term is kept |
| `LaggingReplicaIT` | Its forced merge once took over 90 s on a loaded machine. We believe, but did not prove, that a refresh split the set-up's bulk into packs, so that the slow replica stayed healthy and merges waited for it | The set-up holds refreshes back, and asserts that the replica is fetching a segment object |
| A recorder of alias swaps | A node that was starting or stopping answered through an old alias after an acknowledged swap (32 of 6,807 searches). Changes were pushed only to live members | They go to absent members too, and a node reads the catalog for each request until it has joined |
| The same, on that fix | Such a node then refused its own answers, since it reported its catalog as infinitely old | Whether it hears of changes is kept apart from the catalog's age |
| The same | A node with no layout yet reported a live point in time as missing | It answers 503 |
| `MonitoringIT` | A writer that met its log's seal before its head's counted no fenced manifest | It counts them on meeting any seal |
| Review | Overlapping fuzzy terms were scored by a hash seed of the JVM, so replicas could rank differently | The order is fixed |
| Review | `_delete_by_query` ignored a write block. Paging skipped or repeated hits over a field that is long in one index and float in another. A scroll froze `now` for other searches | Each has a fix and a test |
| Review | A new controller that had missed a node's return inherited it as alive, while its failure detector still had it as gone. If that node died before answering, it was never failed over | The detector follows the inherited layout |
| Review | After a controller whose clock was ahead, two overlapping campaigns could pick the same epoch. Neither outranked the other, so both stayed in office | A node that hears one epoch from two candidates reports the next |
| Review of the checker | Once journals were read one at a time, a stray manifest could stand in for the one that a head named | The judge matches its key, offset and length. Matching the key alone, our first fix, still passed three bad histories |
| Review | An index deleted between a node's claim of a shard and its first checkpoint ended that node's whole writer. Not ending it would not have been enough: with no checkpoint to release, the deletion seals the writer 10 s later. Skipping that seal would let a slow primary take writes after the deletion | The claimant, which alone knows that it will never publish, writes the tombstone |
| Review of the simulation | Once its nodes refused a deleted index, they all knew of a deletion at the same instant. A real node knows only when its catalog does, so no schedule was left in which one promoted a deleted shard | Each node learns after its own lag, from none to never. The product passed as it was |
| A planted bug | After the slow start, `ReadinessTest` passed with the check that a node's copy serves removed | It asks again with the copy started and not serving |
| A recorder of `/_ready` | In 7 of 18 restarts a node was ready while its copies were taking over, and the manual said that they must be started. It answered searches | The manual was wrong |
| `check judge`, on 48 machines | Ten heads named a manifest that was not in the record. The members' records had been copied while `extract` ran, and one ended between an object and its manifest | Stop `extract` first. The whole record passes |
| A recorder of whole-catalog searches | A copy crossed the 10 s limit between its search and the answer, and the client got a 503 while other replicas served. The last check of an answer's age had no retry | The search is [made again](search-fan-out.md#when-the-last-check-fails) |
| A recorder that deletes indices under writes | A write that a search had already shown was answered 404. Its primary was handed over before it answered, and the retry met the deletion. No data was at stake, but P1 says that a 4xx was not applied | A write in doubt gets a 503 that says so |
| The same | A search of a new index got a 503 at once if one of the shard's copies was on a dead node | It waits for any copy that is loading |
| A recorder of orders | 13 of 57 acknowledged moves were lost in a change of controller. We had seen it once, for a drain, and had repeated the order in that one endpoint | [Every order waits](placement-and-control.md#orders-and-a-change-of-controller) for the live nodes |
| The tests on two cores | The demo could not start on fewer than four cores, and a writer's failure could be thrown before it was reported | Both are fixed. The demo had been broken since small machines got their own collector, and no run on two cores had finished since |
| Reading the code beside a real OpenSearch | About twenty wrong answers that 40,000 random requests had missed: routing keys with outer spaces, an alias swap with a wildcard, `YYYY` in a date pattern, a float on a range bucket's bound | Each has a test. A generator sends only what its author thought of |
| A new user's trial | A failover indexed an acknowledged write again under a mapping that had since become stricter, and its value could not be found | Such a change refreshes the index first. That left a write that raced it, which we first only documented. We took turning `coerce` off for the one change that could still lose a value, and refused it. A second reader found [three more](figures-0.1.0/checks.md#known-misses). Patching cases was the wrong depth: a replay needs the mapping that the write was accepted under. Not fixed |
| Fuzzing | Shard ids and the catalog's JSON were trusted once their checksum passed | Both are validated |

## Planted bugs

Each is one edit in a throwaway build, run with `sluice check --seed 2 --duration 150s` and every kind of fault, and with
`SimulationTest`. The unedited build passes both. Counts are cases that broke the rule.

| Bug | The edit | `sluice check` | `SimulationTest`, seed 0 |
|---|---|---|---|
| No log seal | A takeover takes the first free slot as the end of the log, and writes nothing there | `fenced_before_takeover` 19 | P1: acknowledged after a checkpoint left it out |
| No head condition | The writer replaces its head with no `If-Match` | `seals_are_final` 1, `fenced_before_takeover` 4, `never_backward` 348, `fresh_enough` 465, and no recovery | P4: a head is unsealed again |
| Cleanup ignores reports | A checkpoint is let go on the grace period alone | `kept_for_live_copy` 27 | P5: an object is deleted under a copy |
| No refusal | A copy's proof never counts as older than 1 s | `fresh_enough` 134, `honest_age` 424, `refresh_is_visible` 107 | P3: staler than it claims |
| Acknowledging before the log | An append completes at once | `durable_before_ack` 7,195, `one_write_per_seq_no` 580, `successor_has_all` 220, `exact_state` 161 | P1: acknowledged before it is in the log |

Two of the five showed only in the store's journal. With no log seal, no client lost a write, even in a further minute of nothing
but isolated primaries: the old writer meets its sealed head within a refresh, so the window is short. Cleanup that ignores reports
does no harm that a client sees, since a lagging copy has its files on disk and plans again. That is why the checker decodes heads,
logs and manifests, and does not judge answers alone.
