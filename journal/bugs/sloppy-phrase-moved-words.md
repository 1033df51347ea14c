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

**Synonyms in a `match`.** The known issue also named `cross_fields`. A quoted phrase is searched field by field under any `type`, and was checked already. What was not is the phrase of a synonym, in any `match`: under `workbench, oak table` and `table, desk`, `workbench` found "oak for desk". Reading each hit would read every document that has the synonym. So `SynonymPhrases` checks only a phrase that another rule can touch, and only in a document that lacks its rule's shortest other form.

**What is left.** An independent test of this fix found that the check walks a document's synonyms and not its text. So a longer replacement can hide a right hit, and a shorter synonym can make a wrong one. Both are in the known issues, and no fix has been tried. We kept the check, since the old fault went both ways too, and needed only one synonym of several words near the phrase.

`bool_prefix` and starred words rewrite their last clause, so their synonyms' phrases still go by positions.

**Cost.** None for a field that is indexed without synonyms, unless it splits words and a phrase with `slop` has a stop word beside a split word. With synonyms, a phrase with `slop` read the source of each hit in doubt, and of each document that had its words nearly within reach, which was [far too slow](sloppy-phrase-read-every-near-miss.md). So does an exact phrase with a stop word for its hits, if `stop` comes before the synonyms.

These are medians of one run each on busy cores, with exact totals. The field has 60,000 texts of 12 words from a vocabulary of 64, and is indexed with `stop`, `synonym_graph` and `flatten_graph`.

| Search | 0.6.0 | Now |
|---|---|---|
| Two words of no rule, with a `slop` of 2 | 553 hits, 24 ms | 569 hits, 168 ms |
| A word and `tv`, with a `slop` of 2 | 842 hits, 185 ms | 1,118 hits, 315 ms |
| Two words of no rule, exactly | 164 hits, 11 ms | 164 hits, 8 ms |
| A `match` of a word and `tv` | 16 ms | 13 ms |

The first took 314 ms until walks were dropped that have no word within reach. The walks are the product of the synonyms within the slop. A phrase with six synonyms, out of order and with a slop of a million, timed out on a document of 20,000 words that had little else. 0.6.0 answered that in 0.1 s.

**Test.** `JoinedWordsTest` compares seven chains with a model that tries every form and every placing; 150 seeds passed. `WordRulesTest` now excuses a missed hit of Lucene's on such a field, unless the product's own words have a form of the phrase within the slop.
