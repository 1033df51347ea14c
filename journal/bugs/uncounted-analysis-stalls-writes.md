# Analysis that yields little stopped a shard for minutes

**Found by** an independent test of limits and memory.

**How it showed.** One text of 5 MB behind a `keyword` tokenizer and `word_delimiter_graph` or `ngram` held its shard long after the write had timed out. So did
14 MB of punctuation in 900 subfields.

**Cause.** Steps counted the tokens that came out. Those filters copy the whole input token for each piece, and scanning was free. The same held for filters that
close gaps in a token, such as `german_normalization` and the stemmers, and `flatten_graph` was thought to hold only one position.

**Fix.** Scanned characters count, in documents and queries. A token counts by the one that it was made of too, and by the square of its length before a filter that shifts
characters, in a normalizer as well. What `flatten_graph` holds counts as memory. Highlights and `_analyze` use the same meter.

A replay refuses nothing, so such a document that an earlier release acknowledged takes as long as it did then.

**Cost.** One token of over about 55,000 characters is refused by the default `ngram` filter, and one of about 180,000 with five-letter parts by `word_delimiter_graph`.

**Test.** `RunawayAnalysisTest`.
