# Ten small answers differed from OpenSearch's

**Found by.** An independent comparison with OpenSearch 3.5.

**How it showed.** Each was a 200 with other content, or a 400 that the manual did not foretell.

| Request | Before | Now, as in OpenSearch |
|---|---|---|
| `terms` with `value_type: string` on a number | Ignored | Keys are text |
| `terms` with `missing: 1.5` on an integer | `lterms` | `dterms` |
| `sum_other_doc_count` under `min_doc_count`, from one node | Left out every rare term | Counts those beyond `shard_size` |
| `docvalue_fields` in the URL and the body | The body's were dropped | Both |
| One field twice in `docvalue_fields` | Only the last format | Both |
| `stored_fields` of a keyword written as `19.90` | `"19.9"` | `"19.90"`, in a get too |
| A sloppy `match_phrase_prefix` over a stop word | No highlight | Marked |
| `_source_excludes` that empties an array's objects | `[{}, {}]` | `[]` |
| `pretty` with half a surrogate pair | `?` | Escaped |
| `index: false` on `ip` and `geo_point` | 400 | Accepted, and still searchable |

**Cause.** They have no common cause. Each was a case that its code had left out.

**Fix.** Each where it arose. `NumberTextColumn` shows numbers as keywords, and stored fields are read from a tree whose decimals keep their text.

**Cost.** A hit with both `stored_fields` and `fields` parses its source twice. `index: false` saves no space on those two types. `pretty` escapes
characters beyond U+FFFF, as other answers built from a tree do.

**Test.** Cases of `AnswerShapeTest`, `HighlightTest`, `SourceFilterTest` and `FieldTypesTest`, and `PresentationTest`. Each fails without its fix.
The plain model of `CountingTest` learned the rule for `sum_other_doc_count`.
