# A phrase with `slop` read the source of every near miss

**Found by** an independent test of [the fix for moved words](sloppy-phrase-moved-words.md), which caused it. No release had it.

**How it showed.** A field had five synonym rules at indexing, and 60,000 texts of 150 words in which none matched. With a `slop` of 2, a top ten for two words took 8.8 s, and one for five words 23 s. Release 0.6.0 took 0.1 s.

**Cause.** A synonym between a phrase's words moves them apart, so every document with those words within the widest rule's reach was read and analyzed. For five words that reach was 44 positions.

The test also met an older fault. `SynonymWidths` kept words in a few slots by hash, so about one word in twenty passed for a rule's, and any phrase with it read every hit. It now compares whole hashes.

| Option | Why, or why not |
|---|---|
| Undo the fix | `stand oak` with a `slop` of 1 would miss "stand tv oak" again |
| Read only documents that have some rule's word | Nearly every long text has one |
| Read those with a rule's word between any two of the phrase's | Built first. Frequent words lie on both sides of any synonym, and it took 1 to 7 s below |
| **Take away what the synonyms in between can have added, and read only if the rest fits the slop** | Chosen |

**Fix.** `SynonymMarks` names one term for each entry of the rules, which the index has wherever that entry matched. `SynonymsBetween` compares their positions with those of the phrase's words. It applies where no rule moves the phrase's own words. The reach now counts the widest rule only for the positions that the slop and the gaps leave to other words.

The test's three phrases now take 0.2 to 0.4 s. Below are harder texts: 15,000 of 150 words, in which one word in fifty has a synonym of two words. Each figure is one cold run on busy cores, in seconds, for phrases of 2, 3 and 5 frequent words with a `slop` of 2.

| Filters at indexing | 0.6.0 | Now |
|---|---|---|
| `synonym` | 0.24, 0.05, 3.0 | 0.72, 0.34, 0.15 |
| `synonym_graph`, `flatten_graph` | 0.14, 0.07, 0.83 | 0.21, 0.20, 0.10 |
| `stop`, `synonym_graph`, `flatten_graph` | 0.04, 0.03, 0.53 | 0.31, 0.29, 0.16 |
| `word_delimiter_graph`, `synonym_graph`, `flatten_graph` | 0.04, 0.03, 8.6 | 1.46, 0.56, 0.47 |

**Cost.** A segment with a candidate looks up each mark once. A document that may truly have a synonym in between is still read.

**What is left.** `flatten_graph` after `stop` narrows gaps where no rule matched, so there each hit is read whose words are not side by side. After `unique`, `shingle` or `cjk_bigram` a match may leave no mark, and all candidates are read.

**Test.** `JoinedWordsTest.noSourceIsReadUnlessASynonymLiesBetweenTheWords` counts the work, and `soDoesOneWithWordsOfNoRule` compares the answers with the model.
