# Options: obeyed, refused, or a hint

**Problem.** OpenSearch's recipe for erasing a document answered 200 and left it in its segment, because `expunge_deletes_allowed` was
among the settings that "only tune". Other options were dropped in the same way, so all of them were audited.

**The rule.** An option is obeyed or refused. It is a hint only if no answer and no stored content can depend on it. How bytes are laid
out or compressed is not content, but whether a deleted document is still among them is. Obeying is preferred, since clients and shop
programs send these options unasked, and some tools hide a refusal.

**Method.** Unknown options are refused already, by `Route` and `JsonOptions.finish`. So the audit looked for URL parameters that are
declared and never read, for reads whose value is dropped, and through `CopiedSettings`. Doubtful cases were sent to OpenSearch 3.5.
It would miss an option that is parsed into a field and then used wrongly. The options of jobs are not covered here.

## Those that broke the rule

| Option | What depended on it | Now |
|---|---|---|
| `merge.policy.expunge_deletes_allowed` | Whether a deleted document stays | Obeyed. An expunge also waits for merges under way: Lucene skips their segments, and a merge that began before the delete keeps the document |
| `max_staleness` and its default, with a `terms` lookup | 503 in an outage | Obeyed, as below |
| That default, in `_explain` and `_termvectors` | 503 once the catalog is old | Obeyed |
| A field's `meta` | `_field_caps` | Shown, and merged across indices |
| `docvalue_fields: _seq_no` of a nested object | A missing value | Read from its root |
| `_seq_no` in a query, sort or aggregation of nested objects | No matches, or a sum of 0 | Refused. Giving objects the root's value would need every cache of columns to hear of the root's changes in place |
| `max_rescore_window`, `max_docvalue_fields_search`, `max_script_fields`, `max_regex_length`, `query.max_nested_depth`, `analyze.max_token_count`, `highlight.max_analyzed_offset`, `mapping.field_name_length.limit` | 200 where the operator wanted a 400 | Obeyed if set (`OptionalLimit`). OpenSearch's defaults would have broken working programs |
| `max_determinized_states` of `regexp` | The same | Obeyed below Lucene's default |
| A snapshot's or restore's `expand_wildcards` and `allow_no_indices` | Which indices are taken | Obeyed, but `open` includes closed indices. The high-level Java client sends it unasked, and a backup must not shrink for that |
| A point in time's body that chooses other indices than its URL | Which indices it holds | Refused |
| A `keep_alive` in that body that differs from the URL's | When it expires | Refused. Equality would be too strict, and obeying the body would shorten it: the high-level Java client sends both, and rounds the body's down to a tenth of its unit, so `100s` becomes `1.6m` |
| `forbid_closed_indices=true` of `_stats` | 200 where the caller wanted a 400 | Obeyed if it is sent. The default still answers for a closed index, whose copies stay loaded |
| `verbose=false` in a list of snapshots | Which keys are shown | Obeyed |

A lookup sees the latest write, so it is a get, which needs the store. Searching a copy first would be quicker, but would miss a write
that was just acknowledged. So a search that accepts an older state gives the get 500 ms and then asks a copy, by shard and without the
alias's filter, as the get would. Under the operator's default the first try keeps waiting through a failover, and gives up only once the
document's copies refuse searches too. In an outage a lookup therefore adds up to a second to each search.

## Hints

| Where | Options | Why nothing depends on them |
|---|---|---|
| Search URL | `request_cache`, `batched_reduce_size`, `max_concurrent_shard_requests`, `pre_filter_shard_size`, `ccs_minimize_roundtrips`, `ignore_throttled`, `include_named_queries_score` of a count | Caches change no answer. There is no such fan-out, remote cluster or throttled index |
| Point in time | `allow_partial_pit_creation`, and a body that repeats the URL | The first permits and does not demand. OpenSearch does not read that body |
| Documents | `preference` of a get, `retry_on_conflict`, `wait_for_active_shards`, `force` and `wait_if_ongoing` of a flush, `flush` and `primary_only` of a merge | The primary has the latest state, an update is atomic, a write is durable whatever the copies, and a merge is published to all of them |
| Admin URL | `local`, `cause`, `retry_failed`, `task_execution_timeout`, `wait_for_events`, `timeout` of `_nodes`, `flat_settings` of `_nodes`, `full_id`, `pri`, `expand_wildcards` of `_cat/aliases`, `ignore_unavailable` of `_cat/snapshots` | They concern queues, retries, columns and hidden aliases that do not exist here |
| Queries | `distance_type`, a box's `type`, `relation`, `slop` of a `multi_match` that is no phrase, `ignore_unmapped` of inner hits, `_index` and `routing` of a given `doc` | They have no effect in OpenSearch either, on the types that Sluice has |
| Vectors | `method`, `engine`, `mode`, `compression_level`, `doc_values`, `nprobes`, `rescore`, `knn.*` | They trade recall for speed. Every score is exact, and recall is not promised |
| Search body | `execution_hint`, `collect_mode`, `max_concurrent_group_searches`, `force_source`, `payloads`, a processor's `tag`, `description` and `ignore_failure`, a fuzzy completion's `max_determinized_states` | They choose among algorithms, or concern what cannot occur |
| Mappings | `eager_global_ordinals`, `term_vector`, `index_options: offsets`, an analyzer's `language`, `output_false` | Highlights analyze the source again. `more_like_this` does heed `term_vector` for hidden fields |
| Settings | The rest of those in [the manual](../docs/use/settings.md#settings-from-opensearch) | They tune layout, caches, logs and placement, and local disks are only caches |

## Known exceptions

- `human` adds no second spelling of sizes, and a score function's `_name` is not shown in an explanation. Both only label what is there.
- `_source.excludes` in a mapping hides fields and still stores them, by design, so that an update loses none.
- An expunge rewrites segments only. Snapshots and history keep the document. A shard's compression dictionary was trained on sources, so it may hold pieces of one. That was not tested.

**Tests.** `ObeyedOptionsTest`, `ExpungeTest`, `SnapshotBodiesTest`, `NestedMetadataTest`, and cases in `DocumentsIT` and `SlowAndLostStoreIT`.
