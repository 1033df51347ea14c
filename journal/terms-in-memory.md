# Terms in memory, for spelling, completions, prefixes and ids

Four kinds of heavy search cost as much as in OpenSearch, or more: did-you-mean, completion, filters of thousands of ids, and `bool_prefix`.
Profiles put most of each in Lucene's dictionary: building automata for it, seeking in it, and copying its blocks through checked reads.

One sorted list of terms in memory, with a Bloom filter, now serves all four. `Vocabularies` holds it for each field and segment, once searches have spent as much on the file as reading it takes.
