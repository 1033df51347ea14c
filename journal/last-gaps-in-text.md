# Four wrong answers that OpenSearch shares

Each was a known issue with a test. They had stayed because of [the rule](two-rules-for-text.md) that a query never misses a hit of OpenSearch, or because the cure seemed too dear.

## A phrase closed a stop word's gap

`stand for tv` found "stand tv". There are two causes. Lucene's synonym filters lose the gap ahead of a match, and OpenSearch's spans lose the one after it.

| Option | Why, or why not |
|---|---|
| Put the gaps right in the spans | The filter has lost the first kind before any query is built |
| Search only the mended graph | It leaves out a synonym that begins or ends with a stop word, such as `the north face`, which Lucene finds |
| Search every path of that graph | `tee` would find every shirt again |
| **Keep the query, and let only those hits pass that have some path with its gaps** | Chosen. It can only take hits away, and no score changes |

The filter is built only for a text that has both a gap and a spoiled graph. If the field's own analyzer moves words, its positions may have lost the gap too, and a filter by positions would reject the very text. There the source decides.

So rule 2 now has an exception. `WordRulesTest` excuses a phrase's miss only if a form of the text loses a word and the product spells out no form of it. Its 120 shops had five such products, and each lacked the phrase when we read it. One of 700 shops, seed 395, is still reported: the judge counts an entry that the lenient list left out, and the product does lack the gap. `RandomSynonymsTest` still computes the exact set of hits.

Our first version wrapped the phrase in the query that reads sources. That hid its clauses from the limit on them, which a test caught.

## A match missed a synonym's phrase

`match` asks for a synonym of several words as a phrase, and synonyms at indexing can move those words apart. We had thought that reading sources for the commonest query was too dear. But the check can be made for each synonym by itself, and only where a document has no form of it by its positions, yet has the words of one close together. A document with `tv` is never read for `television set`. Fields without synonyms at indexing get the same query as before.

## Terms that span words

Shingles without unigrams, and `cjk_bigram`, make terms that depend on which synonym stands beside which word. No graph of words holds them.

| Option | Why, or why not |
|---|---|
| Refuse such queries | With the standard tokenizer every Chinese synonym has several words, so searches that work today would fail |
| Feed each path's tokens to the joining filter | `cjk_bigram` goes by a token's type and offsets, and a synonym has neither of its own |
| **Write the text out with each choice of synonyms, and analyze that without them** | Chosen, up to 256 choices. Each is a reading beside the usual one |

At first every form counted. 700 random shops then showed the old faults again: a synonym that had lost its last word, and a stop word that did not ask for its synonym. Both are left out now.

A synonym's words pass the earlier filters a second time, which a stemmer that is not idempotent could spoil. In a query string with a minimum, two runs of words take their forms in step, and not in every combination.

At indexing, such a chain stores pairs of words from different synonyms, and loses the document's own. No candidates can be named from those, so a new index refuses the analyzer, and an old one keeps the issue. `cjk_bigram` passes other scripts through, so it counts only if a rule has CJK characters. Without those it now has an untangled form too.

## Patterns

No one guard character is right for a filter that reads its neighbours. So for normalizers with a pattern or a transform, each run of text is normalized beside a sign, a letter and a digit, and every form is searched. A regular expression is now taken apart into branches, groups and repeats, far enough to know which text can end the value. That replaced the special case for expressions that are wildcards in disguise.

We considered trying each character that a wildcard could stand for, so that `p?one` would find a `phone` that became `fone`. But then `p*` must find "fish", since the index cannot tell it from "phish". That miss stays.

## What is left

- Synonyms at indexing also close gaps in documents, so `stand tv` finds "stand for tv" there. Only the source of every hit could tell, for any phrase with a word of any rule. We judged that too dear for so common an analyzer, without measuring it.
- The time of the new readings was not measured. A text without synonyms or split words does not reach them.
