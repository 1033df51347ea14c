# A set of synonyms ended every node, and again after each restart

**Found by** independent tests of relevance and of the limits.

**How it showed.** A set within all its limits was stored, and eight indices with different stemmers came to name it. Both nodes, with 512 MB each, ended with an `OutOfMemoryError`, and did so again when restarted. Replacing a set that 30 such indices named did the same.

**Cause.** Every node compiled the set once for each distinct `analysis`, under no limit, and counted the result only afterwards. Only a change of the set compared the total with the room, on one node and too late. Nothing checked an index that came to name a set.

**Fix.**

- `CompiledSets` shares a compiled set among all analyzers whose steps up to the filter have the same definitions. A stemmer behind it no longer matters.
- Compiling decodes 64 rules at a time, and claims its tables as they grow. Where there is no room it stops. Then only that index's searches fail, health names it, and it is tried again after ten times as long as the try took.
- `CatalogEditor` asks `LiveSynonyms.judge` about every change, whatever made it. A change that names something new leaves its batch, waits for the compile, and is judged by the real size. Restores and rebuilds ask ahead.

A change is judged by what the next catalog names. Before, the version that it replaced counted too, so a set with over a sixteenth of the heap could never be edited. It also counted twice toward the 64 MB of stored objects.

A set whose object the bucket has lost is now a problem in health as well, and its error names the key. It was said to have "been replaced".

**Options for the check.**

| Option | Why, or why not |
|---|---|
| Store an estimate with the set, and add those up in the change | The size depends on the analyzer and on how many entries repeat. An upper bound would lower the documented limit, and a lower one would refuse nothing. Sets that are stored already have none |
| Compile inside the change | It would hold up all other changes for seconds |
| **Leave the batch, compile, and try again** | Chosen |

**Cost.** Creating or opening an index that names a large set waits for that to compile, where its first search did. Large sets compile one at a time.

**Tests.** `SynonymRoomTest`.
