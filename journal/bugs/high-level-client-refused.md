# The high-level Java client could not update by query, or steer a job

**Found by** an independent test with that client and Spring Data.

**How it showed.** Every `updateByQuery`, cancellation, new rate and fuzzy completion got a 400. An invalid query's verdict made the client's parser throw.

**Cause.** The client writes out defaults that no hand-made request has: `size`, `task_id`, `group_by` and `max_determinized_states`. Its test had not grown with the API.

**Fix.** Each is read as OpenSearch reads it, and a verdict always has `_shards`. A count takes `include_named_queries_score` again, as in 0.3.0.

We then made 184 checks with that client, and 706 with Spring Data, on both engines. That found one more: the reason why a query is invalid was not under `explanations`. What still differs is in features that Sluice lacks.

**Cost.** An update by query whose author means `max_docs` by `size` now updates every match, as in OpenSearch. A deletion with a lone `size` is still refused.

**Test.** `HighLevelCallsTest`, which `ApplicationsIT` runs.
