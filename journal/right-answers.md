# Caveats that stood in for right answers

Each caveat in the manual was read again with one question: does it describe a wrong or silently incomplete answer?

| Caveat | Now |
|---|---|
| `histogram` divides in binary | Keys are worked out in decimal, and a value is placed by comparing it with the nearest key. An epsilon was not tried, since none suits both a `float` and a `double`; `BigDecimal` for each value would allocate in the inner loop |
| A target of `copy_to` has no highlight | It shows the copied values, in the document's order |
| A mark takes in a closing tag | Lucene's `html_strip` ends a token after the tags that follow it, with or without synonyms. Marks are now cut around tags, which also mends a tag inside a word |
| A score shows `"Infinity"` | 400. Checking the shown score was not enough: four nested boosts of 10^12 gave NaN, which shows as *no* score, so the product of boosts is checked when the query is compiled |
| `checkpoints_behind` is low after a failover | A new primary goes on from its base's number. Reporting the base beside the newest checkpoint would have failed again across two failovers |
| A refusing copy has no lag | It shows the age of its proof. Doing so for *every* refusing copy read up to 3 s too high for one that knows when it fell behind, so it holds only where no newer checkpoint is known |
| An update's `get` can be left out | A 503 that says it was saved. Keeping sources in receipts would put documents into every manifest |
| `format` has no effect on a keyword; an escaped `^` starts a boost | Refused; fixed |

One fix was taken back. A sort by the `sum` or `avg` of longs wraps around past 2^63, and saturating it failed `search/260_sort_long.yml`, in which OpenSearch's suite expects the wrapped order.
