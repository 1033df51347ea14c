# Synonyms, phrase boosts, fuzzy words and highlights

A relevance team's query has clauses within clauses: five fields, synonyms, a phrase as a bonus, a prefix, or `minimum_should_match`. Our scorers took only plain terms, so one such clause sent the whole query to Lucene's.
Half of a search of many fields went there, and its p99 was no better than OpenSearch's. [Terms in memory](terms-in-memory.md#the-result) has the final figures and how they were taken.

The figures here are ms of CPU without the compiler's threads, on 400,000 listings. Each is one run of 4 to 6 s, and runs of one build differed by up to a fifth.

| Step | Many fields | Exact, fuzzy or prefix | Fuzzy `dis_max` | Highlights |
|---|---|---|---|---|
| Before | 7.8 | 11.0 | 8.1 | 5.0 |
| Synonyms, phrases and constant scores as words of a formula. Terms marked with no index of the text | 7.9 | 9.0 to 9.4 | 7.6 to 8.7 | 3.6 |
| Such formulas are scanned, and not left to Lucene. Outlines compared as vectors, and rare spellings sought in the batch. ASCII split, and sentences found, sooner | 5.8 to 7.3 | 4.9 to 7.0 | 5.4 to 6.1 | 2.6 |
| Clauses with a phrase are listed or checked in batches, and contenders read no positions | 3.6 | | | |

## Words of a formula

| Word | How it is scored |
|---|---|
| Synonyms | By the impacts of the one term that a document has. Only for one with several are the frequencies read and added |
| A phrase of up to six terms | Its terms' impacts bound it. Positions are read only where the whole formula could then reach the page, by Lucene's matchers on terms that are already found |
| A prefix, or another constant score | By its condition, which the listing has already paid for |

**The first step gained nothing for many fields, which we did not expect.** Its cost is in a few searches of common words. For those the planner still chose Lucene, by a rule that was fitted to a plain sum of words.
Scanning them gained little either: one phrase among the synonyms made the whole tree be asked about one document at a time, which was a third of the search.

**A wrong bound.** An exact phrase was first bounded by its rarest term in the document. Where an analyzer repeats a token, Lucene counts the phrase twice though a later term comes once, so a document could lose its bonus.
`TechniquesTest` has no such analyzer, and passed. A reading of `ListedPhrase` found it before any release. The bound is now the first term's, and `ListedPhraseTest` has the case.

**At least n of k** needs no matcher of its own. A match has the rarest clause and n − 1 of the others, or n of those. Spelled out like that, it uses notes, bounds and kept answers as they are. Three of six take 29 conditions, so more clauses stay with Lucene.

## Fuzzy words

Finding neighbours was a fifth of these searches, and is now a tenth. Much of it was Lucene's decoding of UTF-8, and two binary searches in each segment for a prefix of one letter, which a table now answers.

What is left has no peak. A word stands for up to 50 terms in each field and shard, and each is found, counted, matched and scored in each segment. We estimate 400 terms a search, and a floor of 1.5 ms if each took a few cache misses in four segments.
Coming near that needs a fuzzy word's postings united and kept as one term's. That was not built.

## Highlights

Lucene's highlighter builds an automaton, an analyzer and an index for each text, and scores each fragment in a new 32 KB block. `TermMarker` asks it once which terms it would mark, and then finds them as the analyzer yields them. It gives up wherever the two could differ.

The JDK's sentence rules were 9% of the search. They are now shown only the text from the last letter before a possible end, and take 3%. `SentencesTest` compares the two on 100,000 texts.

Storing offsets in the index would spare the analysis, which is 7%, and change the format. Parsing the source again is 6%. Neither was tried. Patterns, and phrases whose words count only together, still go to Lucene.
