# Patterns that cannot stall a shard

**Problem.** Storefronts configure `pattern_replace` and dynamic templates with Java's regular expressions. A shard applies its writes one at a time, so one
catastrophic match stops them all, and a replay would meet it again. Release 0.1.0 refused every such pattern.

| Option | Outcome |
|---|---|
| RE2/J or Lucene's automata | Linear, but with no lookarounds, which the usual recipes for splitting camel case and joining digits need. Not built |
| A time limit | A replay on a slower node could refuse what was acknowledged. Not built |
| Count the reads of the text, through a `CharSequence` | Deterministic, but blind to backtracking that reads nothing: `(a?\|b?)` sixty times over, at the end of a text |
| **That, and an empty lookahead at every fork** | With transparent bounds the matcher asks for the text's length at each lookahead, so forks are counted too |

The last rests on how the JDK matches. `MeteredPatternTest` would hang on five of its patterns if that changed, and compares over 10,000 random
patterns, with their offsets, against Java's and Lucene's own results.

The matcher recurses, and how deep a thread can go depends on what the JIT has compiled. Refusing on a stack overflow would therefore differ between a first run and a replay.
So the steps from one starting place are limited too, which bounds the depth, and a match that overflows is run again on a thread with a stack that is large enough.

**Queries** use Lucene's automata, which run in linear time. Only building them is a risk: Lucene writes out `((a{999}){999}){999}` before it checks
any limit, so the size is first estimated from the parsed pattern. A thousand clauses that each pass could still add up, as wildcards always could, so a query's automata share one budget.

**Checked against OpenSearch 3.5.0**, with 621 requests on the new filters, queries, sorts and statistics: 614 answers were the same. Four differed because a malformed pattern on an
unmapped field is not read here, one because OpenSearch failed with a 500, one in its bound on count errors, and one in the statistics of dates.
