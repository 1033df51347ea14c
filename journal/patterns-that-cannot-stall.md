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

The first limits passed their unit tests and still stalled a real node, which was busy with other work:

| Request | First limits | What was wrong | Now |
|---|---|---|---|
| A document with 90,000 short values, each just within its steps | Accepted after 18.6 s | The cap was for each text. A document's texts now share it | 400 in 0.7 s |
| `(\w*\W*){400}` | 400 after 11 s | Lucene's work limit does not count the transitions between optional parts | 400 in 0.01 s |
| 1,000 clauses of `(.*){300}`, or of 300 stars in a wildcard | Over 30 s | The budget counted the automata's bytes, and these end up tiny. It now also counts the square of the optional parts, before building | 400 in 0.06 s |

Steps are also earned as the text goes by, so a pattern that is quadratic on a long text fails near its start: a bulk of 1,000 such documents is refused in 2.4 s.
What remains is linear. A document that stays just within the limit took 22 µs a character, against 0.3 µs with an ordinary pattern, and the slowest query found within the limits took 0.9 s.

**Checked against OpenSearch 3.5.0**, with 621 requests on the new filters, queries, sorts and statistics: 614 answers were the same. Four differed because a malformed pattern on an
unmapped field is not read here, one because OpenSearch failed with a 500, one in its bound on count errors, and one in the statistics of dates.
