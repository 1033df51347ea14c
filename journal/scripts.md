# Scripts

## The problem

Seven of the shop programs that we tried send scripts, and they need loops, functions, maps and computed field names, so an expression language would not do. Without a script,
selling 100 units of one item to 16 buyers took 11 s and 756 attempts by get and conditional update.

## Which engine

| Option | Numbers | Verdict |
|---|---|---|
| OpenSearch's `lang-painless` | 1.4 MB of jars with ANTLR and ASM, on top of the server's 109 MB of libraries, whose classes it imports. Its tables of allowed methods have 5,200 lines | No. It counts a loop's statements, but nothing else: its table has `String.replace`, `hashCode` and arrays of any length, so by our reading one line can fill the heap or hash a list for ever. It was made to run under a security manager, which JDK 25 lacks. Mending that means forking it |
| ANTLR and a tree of typed closures | Not built. Each node is a call that the JIT compiler cannot inline, and Shopware's price script runs about a hundred for a document | No. OpenSearch's bytecode takes about 300 ns for that, which a tree would at best equal. This is an estimate |
| ANTLR and the JDK's ClassFile API | One library of 326 KB, a grammar of 100 lines, and about 5,000 lines with the table | Chosen |

A script becomes a hidden class, which is unloaded once the cache drops it. The grammar decides everything within a few tokens, because the lexer knows the names of types and adds the last semicolon.

- **No reflection and no `invokedynamic`.** A call on a `def` becomes a small method that tests the few types which have that name. A name that no type has is refused when the script is compiled.
- **Positions cost nothing.** Each step that can fail first stores its offset in a local variable, which only the method's exception handler reads.
- **The JDK's own loops are paid for first.** `a = [a, a]` sixty times takes no memory, and its `hashCode` would never end. So comparing, hashing and printing first walk the value, at a step for each element. A set cannot be a key, since its `equals` hashes the other set's elements. Streams are lists, stage by stage.
- **Memory is what was allocated, and not what is alive.** That needs no help from the collector, and errs on the safe side: a string that is built by `+=` in a long loop meets the limit early.

## Updates

The primary runs the script where it would merge a `doc`. Members of the source are decoded only when they are read, and keep their bytes unless they change, so the existing comparison of two sources finds the amendment.

A batch may be decided twice, so an operation carries its clock and its seed. A later script on the same id cannot be searched for new fields beforehand. Rehearsing every such batch would have doubled the work for just
the busy item. So the batch is cut where such a script turns out to need a field, and is rehearsed only if another write has new fields anyway. `BatchAgainstSinglesTest` has scripts whose field depends on the writes before them.

## Searches

- Sluice takes a query apart and checks its clauses in any order. But people guard `doc['price'].value` with an `exists` clause. So a query with a script filter goes whole to Lucene, which asks the script last, and never about a deleted document.
- Its matches are not kept. A scripted aggregation is kept and corrected like any other, unless it reads the clock, random numbers, the score or the source.
- A scripted score has no bound, so nothing is skipped and nothing assumes that it rises with the query's.

## Speed

`bench/script-cost.py`: a million matches in one shard, beside OpenSearch 3.5, as the ratio of the processes' CPU over three alternating rounds. The three cores were shared with other work, and rounds vary by a third, so only large changes show.

| | First version | Own maps, and dictionaries decoded once | Last field remembered | Constant names numbered | Then, ms: Sluice; OpenSearch |
|---|---|---|---|---|---|
| Sort by a product | 0.79 | 0.94 | 1.11 | 0.72 | 84–114; 132–144 |
| Sort by Shopware's kind of price | 1.26 | 0.90 | 1.06 | 0.96 | 404–424; 416–448 |
| Sort by the least of some fields | 1.01 | 0.99 | 0.81 | 1.00 | 302–336; 286–370 |
| Sort by a numeric `_id` | 2.85 | 0.89 | 0.88 | 0.58 | 252–362; 490–574 |
| Sort by pinned ids | 2.46 | 0.75 | 0.74 | 0.65 | 392–472; 568–722 |
| Sort by a date | 1.02 | 0.90 | 0.98 | 0.91 | 108–140; 136–142 |
| Sort by a string | 0.49 | 0.45 | 0.47 | 0.45 | 280–420; 690–854 |
| Filter | | | 0.96 | 0.91 | 70–72; 60–100 |
| Score | | | 1.25 | 1.13 | 90–130; 90–98 |
| `max`; `terms` | | | 1.03; 0.62 | 0.82; 0.81 | 112–170; 132–218 and 148–168; 162–218 |
| 1,000 skewed sales, without the store's CPU | | | 0.21 | 0.45 | 51–54; 105–137 |

On 1,000 documents and a node that was not yet warm, a sorted search took 3.3 to 5.2 ms against 3.2 to 3.8, and one with a new source 15 to 17 against 25 to 29.

**The aim was well under OpenSearch, and for numbers it is missed:** they are level. The wrong guess was that bytecode with plain calls would win by itself. OpenSearch's is bytecode too, and the time goes to looking names up and to boxing,
in calls that a node's low limits on inlining leave as calls.

- `_id` was the one large loss. Lucene's `lookupOrd` decompresses and walks a block for each document, where OpenSearch holds ids in the heap. A search now decodes the dictionary in one pass once it has made a 32nd as many lookups as there are terms. Offsets and bytes in two arrays cost two cache misses (1.16); cells of one size cost one.
- Reading the packed columns in place of doc values showed no gain: 1.24 for the filter and 1.13 for the score, before names were numbered. It is [kept as a patch](patches/scripts-read-packed-columns.patch), which does not yet reach sorts or aggregations.
- What should win is to compile again for a search's parameters and the fields' types, so that loops over `params` unroll and nothing is boxed. The JIT compiler would then start anew for each search, so it needs a cache by the parameters' shape.

### Sorts in one pass

A sort by a script's number now takes the matches as lists, as a sort by a field does, and Lucene's collector sees only those that may be on the page. `bench/script-cost.py --only sort` at `b7855037`, with a million matches on three shared cores:

| Sort by, ms of CPU | Sluice | OpenSearch 3.5 | Ratio |
|---|---|---|---|
| A product | 38, 42, 41 | 56, 62, 53 | 0.71 |
| Two fields | 73, 76, 68 | 92, 95, 90 | 0.78 |
| Shopware's kind of price | 170, 157, 210 | 216, 225, 270 | 0.76 |
| The least of some fields | 173, 233, 184 | 236, 272, 271 | 0.76 |
| A numeric `_id` | 297, 340, 398 | 329, 402, 424 | 0.90 |
| Pinned ids | 423, 436, 488 | 506, 443, 518 | 0.92 |
| A date | 174, 138, 173 | 177, 167, 191 | 0.91 |
| A string | 418, 493, 395 | 892, 860, 608 | 0.55 |

No round took more than OpenSearch's. The gain by itself was not measured at this size. On 300,000 matches the build before gave 0.80 for the product, 1.08 for the price, 0.80 for the least and 0.92 for the date.
The sort by two fields had once taken [twice OpenSearch's time](real-shop-programs.md#speed). That was by the clock, and OpenSearch may search segments on several threads, which these runs turned off.

- The collector runs the script again for what it sees, and it must see every tie. The first version would so have run it twice for nearly every match of "pinned ids". With over about 500 ties the collector now takes over.
- In a profile of the price, boxing and looking names up were the largest parts left.

## Against OpenSearch

`Comparison` sends 100 generated searches and 20 updates for each seed. What it and single probes taught:

- `x += y` on a `def` casts back to the type that `x` had, so `price += 0.5` on `10` does nothing. We follow, and the manual says so.
- A conditional's branches take the wanted type each by itself after `return`, but are promoted in a last expression. A generated script once gave `7` for `7.0`, and we blamed the `Math.signum` in it. The cause was `int >> def`, which is an `int`.
  Putting a conditional in each of 60 places, and each operator in a branch, showed four more: a store into a `def` wants no type, and a `Map`'s key, the sides of `?:` and a lambda's value do. `language.txt` has them all.
- OpenSearch refuses some scripts that Sluice runs: `0x7fffffff` (it takes the `f` for a suffix), `&` on booleans, `?:` under a primitive cast, and arithmetic on `Integer`. The generator avoids those.
- One answer differed: a declined `scripted_upsert` has `"get": {"found": false}`. No value that both computed differed.
