# Keeping answers, and not their ingredients

At the real rate a repeated search of a 31M shard cost 89% of a first one. The caches of match lists and counts kept up to 1 MB and about 35 KB for a search, and were full.
One cache now keeps [three small parts](../docs/internals/searching.md#kept-answers) of each answer, and replaces both.
