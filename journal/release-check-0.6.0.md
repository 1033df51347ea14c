# An independent check of 0.6.0

## Problem

`sluice check` was written before most of this release, and the bugs of 0.5.0 lay where two features met. So a model that wrote none of the product listed what the brief and the manual promise, recorded clients under faults, and judged the record. [Checking](../docs/testing/checking.md#features-together) has the command.

## The promises

*Check* is `sluice check`, *regions* is `lab/regions/check.py`, and `shop`, `large`, `guard` and `feed` are the scenes of `lab/release/check.py`. *Once* means a script that was run for this release and not kept. *Not judged* leaves a promise to its author's tests.

### The brief's

| Promise | Judged by |
|---|---|
| P1: an acknowledged write is in the log, and nothing loses it | Check: `durable_before_ack`, `exact_state`. All scenes: `nothing_is_lost`, `get_sees_latest`. All but `large`: `only_sent_writes` |
| P2: one checkpoint, and never backward | Check: `exact_state`, `published_checkpoint`. All scenes: `never_backward`, and `one_checkpoint` or `exact_answer` |
| P3: a copy that is 10 s behind refuses | Check: `fresh_enough`. All scenes: `search_is_fresh`, `honest_age` |
| P3: healthy replicas stay within 3 s | Check: `healthy_copy_keeps_up`. Not judged in a merge wave |
| P4: a deposed primary changes nothing, also if it wakes | Check: `seals_are_final`, `only_owner_publishes`, `successor_has_all`, under `zombie` |
| P5: files are kept, also for a replica 200 checkpoints behind | Check: `kept_for_live_copy`. `large`: `files_are_kept`, by `sluice verify` and the replicas' logs |
| Primaries copy no files; 3,000 requests a second; every speed | Not judged. [Performance](../docs/performance.md) has them |

### New since 0.5.0

| Promise | Judged by |
|---|---|
| A get with `realtime=false` goes by the rules of searches | `get_is_fresh`, `honest_age`, `token_is_honoured`, also at a follower and beside partial copies. Once: `refresh`, `version`, `hidden_source` |
| A lone write, without the beat, is as safe | `shop`'s act `alone`, by the rules of P1. The allowance of `--log-rps` is not judged |
| A copy that lacks an overdue write refuses | `search_is_fresh` under `unpublished`. Check: `shows_overdue_writes`. A raised interval is not judged |
| A feed spreads primaries, and loses nothing | `feed`, with kills, wipes and pauses while they are spread |
| A partial replica or primary answers rightly | `large`: `exact_answer`, under `partial` and `partial_primary` |
| No strategy, cache or kept answer changes an answer | `large`: `exact_answer`, `scores_as_plain_lucene`. `shop` takes those paths on small segments. Once: 7,700 random searches against plain Lucene |
| A page that comes in one round is the same page | `exact_page`, with the best hits crowded into few shards. Once: 1,945 pages from 12 nodes, with relays, `collapse`, `rescore` and `search_after` |
| `preference=_zone` keeps calls in the zone | `zone_is_preferred`. Its answers meet every other rule |
| An overload gets 429 with `Retry-After`, and no partial answer | `large`: `overload_is_refused`, and some refusal must have the header. Goodput is not judged |
| A full disk refuses before it acknowledges, and writes resume | `guard`: `only_sent_writes`, `documented_status`, `recovers`. Lucene's limit on documents is not judged |
| A bulk gets a 503 just if nothing was saved and an item got one | `bulk_fails_as_a_whole`. Bulks with scripts or generated ids are not judged |
| Acknowledged synonyms hold on every node, and a search has one version | `synonyms_are_current`. Once: aliases' filters, features, `knn` filters, points in time, closed indices and restores |
| A stored template is the last that was acknowledged | `template_is_current`. Its escaping and `_rank_eval`'s metrics are not judged |
| `total_window_size` ranks the best hits of the whole search, by one version of the model | `ranked_by_the_model`, with a linear model. Once: the recipe, with XGBoost. The trainers' last bits are not judged |
| `search_as_you_type`, `match_only_text`, `token_count`, ranges, `geo_shape`, `terms_set`, `combined_fields` | `exact_new_types`: matches, not scores, and of shapes only envelopes |
| `distance_feature` | `exact_nearness`, on dates that change in place |
| A revoked key is accepted nowhere, nor are the keys that it made | `guard`: `revoked_key_is_refused`, `valid_key_is_accepted`, also at a node that is cut off, and after a restore |
| A key reaches only its indices | `key_keeps_to_its_indices`. Once: lookups in templates, rescorers and `_rank_eval`, and others' points in time |
| A revocation cancels the key's jobs | Once, with the job's node killed |
| The audit log has each change and refusal, and no secret | `audit_is_whole`, `audit_has_no_secret`, for the requests of keys. Rotation is not judged |
| An erased person leaves the buckets and the disks | `shop`: `erased_leaves_no_trace`, in both regions, beside another index's history and snapshot |
| P6: a follower keeps P2 to P5, and a promotion keeps what it names | Regions: all its rules. `shop` reads a follower through an alias that rebuilds move |
| Stale listings mislead nothing | `hostile`, under rebuilds, snapshots and rewinds: `snapshot_is_whole`, `rewound_to_its_instant`, `recovers` |
| The Kafka recipe loses nothing | Once, [below](#by-the-manual) |
| The Helm chart installs as its page says | Once, [below](#by-the-manual), without a kubelet |
| JWTs, roles, `check-store`, one node's green health, the new analyzers, thousands of indices, and the changelog's other fixes | Not judged |

### Older ones

The promises of earlier releases about writes, replication, the catalog, nested documents, scripts, jobs, rebuilds, history, snapshots and vectors have [their rules in `sluice check`](../docs/testing/checking.md#each-promise-and-its-rule). Those about likeness to OpenSearch, commands, upgrades, limits, suggesters, slow nodes and search-only nodes were not judged again.

## The design

| Choice | Why |
|---|---|
| A listing follows from its number and version, and each has one writer with external versions | One rule then holds across aliases, rebuilds, restores and regions, where sequence numbers do not |
| Each search also counts every stamp, under `global` | The answer names the state that it saw, so its hits can be worked out even while writes are in doubt |
| The judge takes one event at a time | So every run also puts a spoiled event before each rule, in a second. A rule without a spoiler makes the run incomplete |
| A run counts what it reached | The first runs of `large` passed without one answer from a partial copy. Their downloads were so slow that the copy was stale when it opened |
| Only `large` runs the optimizing compiler | Fifteen nodes must share eight cores |

## What it found

| Finding | Outcome |
|---|---|
| The manual's cheap erasure, by a merge in place, left the person in the bucket for good. Three documents show it | The promise was withdrawn, and not mended. [Only a rebuild erases](erasure.md#shared-objects-keep-it-too) |
| The status page told a reader, or a key with `monitor`, that no job was running while an admin's rebuild ran | It now says whose jobs it shows |
| Since fuzzy words are [kept whole](heavy-mix-in-small-steps.md), their scores differ from OpenSearch's in the last bit: in 86 of 300 such searches, against none before. Another 19 differ by more, as the manual says | It was meant, and is now among [the differences](../docs/use/differences.md) |

One rule was itself wrong. `zone_is_preferred` failed with 128 calls of 144, all 16 after a rebuild had left the index two shards. The manual counts primaries only in searches of more than four. The limit of nine in ten stays, and the rebuilds now begin after that act.

## By the manual

| Page | What happened |
|---|---|
| Kafka | The real connector, release 4.2.0, with the page's settings and three nodes. It met a wiped primary, a pause of 45 s, a hostile store, an outage of 45 s and the loss of every disk. After 47,740 records no listing differed, and the task never failed |
| Kubernetes | The page's commands, on a real API server. They lacked the namespace. A plain `helm upgrade` lost the settings, `demandMetric` needs its whole path, and Kubernetes refuses another `nodes.storage`. The page now says so |
| Training a ranking model | It worked to the letter: 0.727 before and 0.738 after |

## Changes to existing tests

Every change since 0130ae7b to a test, model or judge was read.

| Test | Change | Verdict |
|---|---|---|
| `OverdueWritesTest` | A restarted copy must now refuse where it had to serve | Stricter about answers. The new refusal is in P3 and the known issues |
| `TakeoverTurnsTest` | A shard weighs 60, and not 30 | Takeovers had become too quick to outlast a proof, which the test needs. No limit changed |
| `ErasureIT` | The merge in place is gone, and a harder rebuild has come | It follows the withdrawn promise |
| `NormalizedPatternsTest` | A known issue became a rule | The same assertions, and more. The product did not change |
| `TangledSynonymsTest` | The known issue is now a phrase with `slop` | The old case must now be right |
| `BusyClusterTest`, `StarvedHostsTest` | The expected failure moved to the target's 500 ms, and to a heavier load | The old loads must now answer more |
| `lab/regions/judge.py` | `replay_spares_newer_writes` lost its exception | Stricter |

The others only gained cases, or followed a changed signature.

## The last runs

They ran on f342e71e, whose product code is that of 1c14410a. They shared ten cores with each other and with the full tests, and the machine's load reached 150. None was repeated.

| Command | Result |
|---|---|
| `lab/release/check.py --seed 61` | No violation, and every spoiled event was caught, but **incomplete**, after 8 min 37 s. Of the flood's 400 searches, 399 timed out with a 503 after 30 s, and none got a 429 |
| The same, with only `large` and its `flood` | No violation. Of 1,127 searches, 915 got a 429 with `Retry-After` and 37 a 503. One act is too short to be complete |
| `lab/regions/check.py --seed 61 --quick-compiler` | Passed, with 18 acts and 40,083 acknowledged writes |
| `sluice check --seed 60610 --duration 2m` | **Failed `recovers`**, and also `memory_is_returned` and `bucket_is_clean`. No write was lost and no answer was wrong |

In the failed run, a rebuild did not catch up within 90 s after `wipe_all` and `store_restart`. Its log says that the target took no copies, because the disk of a replica's node was full. That node has the check's disk of 400 MB, but no fault had filled it, and the other nodes held 3 to 20 MB. The same warning came once before any node was killed. An order of a job, and 2 MB of a node's memory, were left at the end, which the unfinished rebuild may explain. The checker did not find the cause.

`DiskHeadroom` keeps a rebuild's copies one floor short of what clients may write. It took that floor from the primary's disk, also where the room was a replica's. Here that was 1 GiB, out of a replica's 400 MB, so the target could never take a copy while clients' writes went on. The overload had nothing to do with it. The same slip made such a shard count as full for its merges and refreshes. A replica now reports its own floor (7158cf86), and `FullDiskTest` has a case that failed before. **That fix came after the runs above.**

Earlier, `sluice check --seed 6061 --duration 3m --quick-compiler` had passed on 6b53ae98. Each scene had passed by itself, `shop` also with `-Dsluice.test.shard.weight=100`.
