# A phrase with `slop` went by positions that synonyms had moved

**Found by** the work on [exact phrases](../last-gaps-in-text.md), which left it open. OpenSearch has the same fault.

**How it showed.** With `stop` and then `tv, television set` at indexing, `stand tv` with a `slop` of 1 found "stand for the tv". An exact phrase did likewise on a field with `unique` or a `position_increment_gap` of 0.

**Cause.** The check of a hit's source knew only words that are in order, in one value. It would have rejected right hits, so it was not used for these.

**Fix.** `LoosePhrase` gives the check Lucene's meaning of slop, across values, and lets a word that `unique` drops be passed over. It runs only if the words are not in order.

| Option | Why, or why not |
|---|---|
| Spell out each path of the document, and match that | The paths are the product of its synonyms |
| Walk the phrase, and keep the window of the document that the slop reaches | The windows are that product again once the slop is 50 |
| Track how late the earliest and the latest word are | Each word may be taken or left, so a phrase of 20 words has a million states |
| **Walk both together, and keep the words that are still owed** | Chosen. The oldest debt is always the best to settle, and walks that owe the same are one |

**What the model added.** It found four faults that were not listed.
- A synonym *between* the phrase's words moves them too, so `stand oak` with a `slop` of 1 missed "stand tv oak", and with 2 found "stand for the tv oak".
- `flatten_graph` after `stop` narrows a gap of two words.
- With slop, one "couch" did for both words of `sofa couch`.
- The words of `synonym` reach past the end of a value, which hid a phrase across values.

The known issue also named `cross_fields`. That was a misreading of a condition that was never true: a quoted phrase is searched field by field under any `type`, and was checked already.

**What is left.** A synonym of several words in a `match` is still found by its positions. A document then has its words, but perhaps with a stop word between them. Checking that would read the source of most hits of the commonest query.

**Cost.** None for a field that is indexed without synonyms, unless it splits words and a phrase with `slop` has a stop word beside a split word. With synonyms, a phrase with `slop` now reads the source of each hit in doubt, and of each document that has its words nearly within reach. An exact phrase with a stop word reads its hits' if `stop` comes before the synonyms. That was not timed; the exact check takes about 50 µs a document.

**Test.** `JoinedWordsTest` compares seven chains with a model that tries every form and every placing; 150 seeds passed. `WordRulesTest` now excuses a missed hit of Lucene's on such a field, unless the product's own words have a form of the phrase within the slop.
