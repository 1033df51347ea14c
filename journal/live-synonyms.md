# Live synonyms

To change a synonym, a shop had to close its index. The target: 100,000 rules live on every node within 5 s, with no failed request, no stale cached answer, and one version on all shards of a search.

## Where the version lives

| Option | Why, or why not |
|---|---|
| In the index's definition, as a new mapping version | A shard searches by the newest definition that its node knows, so one search would mix versions. The definition is also in every node's heap and in the log's history |
| A filter that swaps its map, as Elasticsearch's reload does | It mixes versions too, and each cache must be told |
| Tags written into the search's body, as for ranking models | Every search of such an index would be parsed a second time |
| **Tags in the `IndexRef`**, which the gatherer makes | Chosen. The result cache is keyed by it already, and the other caches go by the compiled query. Scrolls and points in time keep it, so their pages agree |

The rules are an attachment of the catalog. An index's own `Schema` has every set empty, so writes, takeovers and replays never wait for one. A query is compiled by a copy of the schema with the tagged versions. We preferred that to a scoped value which the filter reads: queries are compiled on several threads, and an analyzer's traits depend on its rules.

A search of an index without sets sends the same bytes as before.

## No search waits

If the catalog simply named the new version, each search would wait a second or more for its node to compile it. So a change has two steps. The version is first *staged*, under another kind. Every node compiles it, and the second change only renames it.

- The node that took the request checks the rules with the same compile. Checking first and telling the others afterwards would double the time.
- It waits one second longer for the others. A node that is later compiles on demand, as a node that has just started does.
- If it dies in between, the staged object stays until the set's next change. Nothing reads it.

A stored set must compile for any index that names it later, so an unusable entry is left out and noted. Only a change of the set turns that note into a refusal. In Elasticsearch, one bad rule has kept an index from opening.

We did not store compiled maps. They would tie the bucket to Lucene's format of FSTs, and a new analysis would need the compile anyway.

## Compiling

The set has 100,000 rules of two to four entries, a quarter of them of two words, behind `lowercase` and `porter_stem`. These are seconds of one thread's CPU, four times in a row in a new JVM, on a busy machine.

| | First | Later | Allocated | Kept |
|---|---|---|---|---|
| Lucene's parser and builder, in two runs | 3.9, 3.2 | 2.1 to 3.0, 1.6 to 1.7 | 1,870 MB | 9 MB |
| `SynonymPairs`, and 64 lines for each call of the parser | 1.7 | 0.8 to 0.9 | 270 MB | 10 MB |

We had guessed that analyzing the entries would be the cost. It was 6%. Sharing the FST's suffixes took 28%, sorting the entries as objects 14%, and the builder's hash maps 17%. The parser's buffer of 16 KB for each call made 1,600 of the megabytes. We did not time the two changes apart. `SynonymPairs` numbers the entries in one table, sorts that by radix, and shares no suffixes, which costs 1 MB. Lists in the settings gain the same.

What is left is spread over hashing, stemming, splitting, sorting and the FST, none with over a fifth. It could run on several cores, but the target does not need that.

## On a cluster

`bench/live-synonyms.py DIR --pause 0.1 --versions 8`, on `sluice up --nodes 3 --heap 1500m` with the standard store. All three nodes, the store and the clients shared **two** cores, so the three compiles took turns. One client searched each node, and one wrote.

| | |
|---|---|
| From sending 100,000 rules to the acknowledgment | 3.8 s at first, then 2.6 to 3.2 |
| Searches | 1,361, of which none failed, was stale or mixed versions |
| Their median before and during a change | 10 to 34 ms, and 18 to 31. The worst during one was 236 ms |

That cluster had run before, and was started again. Two later runs began with new clusters, and no search of theirs failed, was stale or mixed versions either:

| Nodes on the two cores | Seconds for each change in turn |
|---|---|
| Three | **10.4, 7.5, 5.1**, 3.9, 3.5 |
| One | 2.7, 1.8, 2.1, 1.7 |

So three new nodes with two thirds of a core each miss the target at first. Each used 6 to 7 s of CPU during its first change and 2 during its fifth, most likely because its JVM was still compiling. Many nodes with cores of their own have not been tried.

With Lucene's builder and twice the searches, three new nodes took 11 to 25 s.
