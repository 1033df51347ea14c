# A job obeyed one of two values of an option, and dropped the other

**Found by** a comparison with OpenSearch's REST tests.

**How it showed.** A deletion by query with `"max_docs": 2` in its body and `max_docs=6` in its URL deleted six documents.

**Cause.** The body's value was only the default of the URL's.

**Fix.** Two different values get a 400 before anything is written, as in OpenSearch. Taking the lower would be safe for `max_docs`, but `conflicts` has no lower value. A walk through every option of every job found these too.

| Option | What happened | Now |
|---|---|---|
| `conflicts`; `scroll_size` and the body's `size`; a reindex's `size` and the URL's `max_docs` | The URL won | 400 if they differ |
| `master_timeout` and `cluster_manager_timeout` | The second won | 400 if they differ |
| `_source` in an update by query | Ignored | 400, unless it is `true` |
| `require_alias` | Checked only for `dest.index`, and only at the start. A script's `_index` could create an index | Checked whenever a destination is looked up |
| `wait_for_active_shards` of a clone, split or shrink | `shards_acknowledged` was true without those copies | Obeyed |
| `requests_per_second` of a rebuild that is sent again | Ignored | It becomes the task's rate |
| `scroll`, `request_cache`, `wait_for_active_shards` by query, `task_execution_timeout` | Any text passed | The value is checked. No answer or stored byte can depend on them |

**What stays.** `timeout` limits only a job that runs as one bulk. A stored job waits out failovers, as the manual promises, and OpenSearch's Java client sends `timeout=1m` with every request, so it cannot be refused. At feature level 2 an order has no room for `require_alias`, so a job that changes its node then checks it no more.

**Test.** `JobOptionsTest`, and `RebuildIT` for clones, splits and rebuilds.
