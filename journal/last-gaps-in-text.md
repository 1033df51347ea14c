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

A synonym's words passed the earlier filters a second time, and two runs of a query string took their forms in step. [Both missed documents](bugs/joined-synonyms-missed-forms.md).

At indexing, such a chain stores pairs of words from different synonyms, and loses the document's own. No candidates can be named from those, so a new index refuses the analyzer, and an old one keeps the issue. `cjk_bigram` passes other scripts through, so it counts only if a rule has CJK characters. Without those it now has an untangled form too.

## Patterns

No one guard character is right for a filter that reads its neighbours. So for normalizers with a pattern or a transform, each run of text is normalized beside a sign, a letter and a digit, and every form is searched. A regular expression is now taken apart into branches, groups and repeats, far enough to know which text can end the value. That replaced the special case for expressions that are wildcards in disguise.

### A wildcard inside replaced text

With `ph` replaced by `f`, `p?one` does not find "phone". That was listed as a wrong answer, and we looked for a cure twice.

| Option | Why not |
|---|---|
| Try each character that a wildcard could stand for | Then `p*` must find "fish", since the index cannot tell it from "phish" |
| Also match the value as written, by the source or a second field | "phone" and "fone" are one term to `term`, sorts and facets, and would differ here. It needs a third meaning for `P?one` under `lowercase`. And it adds hits to a deletion by query that OpenSearch spares |

So it is no fault: a pattern describes the term. We asked OpenSearch 3.5, with a `mapping` character filter. It does not find "phone" by `p?one`, `*hone`, the expression `p.one` or the prefix `p`, and finds it by `ph?ne`, `?one` and `f*`. `NormalizedPatternsTest` holds Sluice to those seven answers, and the manual states the rule. A [second term](bugs/pattern-splits-joined-letters.md) has since mended it.

## Synonyms moved a document's words together

After `stop`, `synonym_graph` closes the gap ahead of a match, so `stand tv` found "stand for tv". Long forms share positions too: `big york` found "ny", and `television stand` found "tv stand". We had judged the sources too dear, without measuring.

| Option | Why, or why not |
|---|---|
| Keep the gap when indexing, in a new `Edition` | It costs a search nothing. But it mends neither stored indices nor the shared positions. Not built; it would spare the reading where all rules are single words |
| **Let the source confirm each hit that is in doubt** | Chosen. It is the check that a query's own gaps already had |

A hit is in doubt only if the field is indexed with synonyms, and the phrase has a word of a rule. That rule must have several words, or follow a filter that drops words. The check asks only that some path through the document spells the phrase. It may begin inside a synonym, so that no right hit of OpenSearch is lost.

On 20,000 titles of 12 words, `stand tv` went from 219 hits to 208. It took 95, 96 and 85 ms against 83, 87 and 71, on busy cores and in a test's rig that takes 50 ms for any phrase. That is about 50 µs a hit, so counting 10,000 hits takes half a second. Synonyms in the search analyzer cost none of it.

Our first version also judged fields with `unique`, and three of `WordRulesTest`'s 120 shops then missed hits of OpenSearch. That filter is meant to drop a text's words, so such fields keep their positions' answer. 500 shops now pass, with the judge unchanged.

## What is left

- A phrase with `slop` still went by positions, until the check by source [learned Lucene's slop](bugs/sloppy-phrase-moved-words.md).
- The time of the other readings was not measured. A text without synonyms or split words does not reach them.
