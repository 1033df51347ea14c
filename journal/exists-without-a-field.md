# `exists` of a value that makes no Lucene field

**Problem.** An independent test deleted "products without a picture" and lost all three products. The picture was only stored, and
`store` is served from the source, so its value made no Lucene field. A field's name went into `_field_names` only after one of its own.
A completion whose analyzer leaves no word, such as a part number, had the same fault. So did a `text` with `index: false` and `store`.

Listing the name is a small fix. The hard part is the segments that earlier releases wrote, which lack it, and which merges mix with
new ones. At feature level 2 an older node may also index further documents at any time.

| Option | Why not |
|---|---|
| Refuse `exists` on such fields in old indices | It breaks programs that use it on completions, where it was right for nearly every document |
| Always read the source | It is right and needs no new state, but every index would pay for ever |
| A mark on each segment | One old document spoils a merged segment for good, and the codec must carry the mark through merges |
| A term in every document that says "my list is whole" | Every index pays for a posting. If only indices with such fields write it, documents from before the field was mapped have none, and the job that fills a new completion subfield must read every source |
| **The index's `Edition`** | Chosen. It exists already, and is exact for every new index |

Every index now lists these names, once for each Lucene document and outside the limit of 100,000 values, so that a document which was
accepted before still replays whole. An index that is created at feature level 3 trusts the list. So does the target of a rebuild, split
or shrink, unless it must keep the analysis of a release before 0.4.0. In any other index, `UnlistedExistsQuery` parses the source of each
document that lacks the name, with the parser that indexes it. That gets `copy_to`, subfields, nested objects and `null_value` right with no second set of rules.

**A wrong first guess.** "The source has a value" is not the answer. A document from before its completion was mapped has one too, and
the job that indexes such documents again looks for them by `must_not exists`. So a value counts only if it would make no Lucene field
today. What remains is harmless: in an old index, a wordless or stored value from before its field was mapped exists, and indexing it
again would change nothing else.

**Cost.** One shard had 100,000 documents of about 350 bytes from the last release, and half of them had the field. The machine was busy. These are the `took` of eight searches in a row.

| Index | Milliseconds |
|---|---|
| Old, until the filter cache takes the clause | 494, 276, 312, 336, 392 |
| Old, cached | 3, 2, 1 |
| New, or the old one rebuilt | 12 at first, then 2 to 7 |

So an old shard of ten million such documents would reach the 30 s of a search's timeout. That is a 503 and not a wrong answer, and a rebuild ends it. Sources without the key are [no longer parsed](bugs/old-exists-parses-every-source.md).

**Left as in OpenSearch.** A field with no index, no doc values and no `store` never exists. OpenSearch documents that, and answering from the source would give other hits than it does.

**Tests.** `RandomFieldsTest` takes every type with the combinations of its options, at six kinds of place in a document, with odd values, in both editions. It failed
before the fix. A bucket that the last release wrote also gave the right answers, after a merge with new documents.
