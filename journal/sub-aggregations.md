# Sub-aggregations under many terms

Timing each endpoint beside OpenSearch showed one large gap that the design does not explain. A facet of 499 brands, each with its
colours and their price statistics, took 88 ms on 100,000 items, and 15 ms in OpenSearch. Every match was shown to the sub-aggregations of
its brand, and the answer then kept 10 brands.

Now a `terms` aggregation with many more terms than it returns only counts, and sets a bit for each match. Once the top terms are known it
reads those documents' terms again, and runs the sub-aggregations for the buckets that stay. A list of each match and its bucket would
save the second reading, but takes eight bytes a match where the bits take one byte for eight documents. It was not tried. The first 128
matches of a segment are handled at once, so a routed search with few matches pays nothing. That number is a guess.

The first figure came from cold JVMs on a crowded machine. For a fair one, the same warm cluster took turns at the same search with and
without a tie-break on a sub-aggregation, which turns the second pass off: 36.6 ms without the pass and 14.6 ms with it, as medians of
130 turns.

The next run seemed to show `msearch` four times slower than OpenSearch. That was a restarted Sluice beside a warm OpenSearch, and it went
away with no change once both were warm.
