# Seeing what searches cost

An operator could not find or stop a client that slowed the cluster: health stayed green and nothing was logged.

| Choice | Instead of | Why |
|---|---|---|
| One task for each search, on its gatherer | A child task for each call | Cancelling the gatherer's future already stops every call |
| One measurement in `Billing` for the slow log, `profile`, statistics and the ranking | A profiling mode | A profiled search then takes the same path as any other |
| A profile of steps | Lucene's profiler, by clause | Most searches here use no Lucene scorer, so it would time another algorithm |
| A sample of calls, weighted by cost | A table of all callers and shapes | Clients choose their ids, so a table has no bound, and a shape costs a parse |
| One line of JSON in the slow log | OpenSearch's brackets | A body or an id cannot forge a field or a line |

What this bookkeeping adds to a search was not measured.
