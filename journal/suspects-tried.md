# Suspected losses and wrong answers that were tried

Our own records and an independent test had left these open. Each was tried on a real node beside OpenSearch 3.5.0, unless it says "by reading".

## Shown, and fixed

| Suspect | Fix |
|---|---|
| A synonym is stemmed twice, and two runs of a query string take their forms in step | [Both](bugs/joined-synonyms-missed-forms.md) |
| One word of `combined_fields` ignores a minimum of 2 | [It counts](bugs/one-word-met-a-minimum-of-two.md) |
| A feature with `_index` passes validation | [It fails there](bugs/feature-on-index-passes-validation.md) |

## Not shown

| Suspect | How it was tried |
|---|---|
| Phrase suggestions have other scores, and another order | Five texts with two smoothings, on 60 and 120 documents, before and after a merge. All 30 pairs agreed to one part in 100,000. Both engines smooth differently when a shard has one segment, [which a benchmark once met](speed-benchmarks.md), and may be what the test saw |
| Eight pages of the heavy mix had other highlights | Its options, on 1,500 made-up listings, with 400 searches of three kinds. None of 9,537 hits differed, and every fragment marked exactly the query's words. Those eight pages were not made again |
| `unique` after synonyms makes a text miss itself | 120 random texts, as phrases and with `and`, with the synonyms at search and at both ends. Each found itself in all 480 searches, where OpenSearch missed 32 |
| Anything else that `Comparison` can draw | Seeds 7000 to 7011: 14,918 requests and 14 differences. They were in `more_like_this` with `max_query_terms`, a reindex's script that sets or reads `_version`, a rescore that lowers scores, the order of two suggestions, and a starred word with synonyms. We did not take each apart |

## As designed

| Suspect | Why |
|---|---|
| Unranked hits come before negative scores | Shown with `window_size` on three shards. Each shard's window comes before its other hits, and [the shards are merged by their next hits](rescore-pages.md). OpenSearch puts unranked hits first even on one shard. `total_window_size` gave the whole window first. The manual now says so |
| Fuzzy words' scores differ in the last bit | By reading. Only [the order of a sum](heavy-mix-in-small-steps.md) differs, and neither is the more exact |
| 103 searches of a trial lacked their best hit | By reading. That was [a patch](first-touches.md) which the product does not have |
| A seed trips an assertion in `SpanScorer` | Not run again. [Without assertions it had no wrong hit](two-rules-for-text.md) |

## Out of reach

These are by reading.

| Suspect | Why no change to this release can mend it |
|---|---|
| A node of 0.5.0 repeats a rescored page, or answers without overdue writes | That is its own code, during a roll |
| Two things that 0.5.0 stored for ids that begin with U+FFFF are [read as markers](bugs/markers-among-ids.md) | The bytes are the same as a marker's. They are gone one checkpoint and `gc_deletes` after the upgrade |
| [Stale listings](listings.md) can hide a job of 0.5.0 | Nothing but a listing names such a job. It gets an entry when a newer node resumes it |
| `export` cannot see what OpenSearch's security plugin hides | No answer of that server shows it. The plugin was not run |
| MinIO without its fix `18f97e70b`, or a store with two sites, skips a condition | The store breaks its contract, at moments that a test cannot bring about |
