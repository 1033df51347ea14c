# Words whose only synonym is a stop word counted as one

**Found by** a tester of searches who compared answers with those of 0.2.0, which was right.

**How it showed.** Under `it, information technology` and then `stop`, a `match` of `information technology jobs` with `minimum_should_match` 75% found `farm jobs`, and `_delete_by_query` deleted it.
With a minimum of 3 it found nothing. With none, `information technology` missed `information desk`.

**Cause.** `WordGraph` keeps dropped words, so that [they cut no path](synonym-stop-phrase.md). The dropped `it` still bound the two words into one stretch, which became one phrase and one clause. `length` and n-gram filters did the same.

**Fix.** For a `match`, a stretch in which only one path has words gives a clause for each word. Phrases keep the stretch. So does `it jobs`, where the dropped word is the text's own and [may be a gap](stop-word-synonym.md).

**Wrong guess.** Splitting every stretch that has one wording. That also split two entries that a stemmer makes alike, which are one phrase in 0.2.0 and in a text with no dropped word.

**Cost.** None known.

**Test.** `RandomSynonymsTest.aSynonymThatIsDroppedChangesNoMatch`. All five cases fail without the fix.
