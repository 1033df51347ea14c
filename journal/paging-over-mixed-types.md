# Paging over indices with different types of number

An alias may cover an index whose `price` is a `float` and one where it is a `double`. With 0.1 and 9.99 in each, `search_after` gave
three of the four hits. Hits were merged by their binary values, in which a float's 0.1 is 0.10000000149. Both were shown as `0.1`, and
each index read that text back as its own 0.1. So the cursor stood for two places in the order. An earlier test missed it because
its prices, such as 9.5, were exact in both types.

| Option | Why not, or why |
|---|---|
| Show floats widened whenever several indices are searched | Every alias over floats would show 9.989999771118164, unlike OpenSearch |
| Show them widened only if the types differ | The form of a cursor would depend on the indices. One that is added between two pages would move it |
| Order by the shown decimal, and always read a cursor exactly | A cursor built from a source value with too many digits for a float would repeat its own hit |
| Order by the shown decimal, and read a cursor exactly only if the types differ | Chosen. A shown value has one place under either reading |

The node that takes the search compares the mappings, and tells the shards. Each shard finds its nearest value, and notes to which side
it rounded (`PageEnd`). That also covers a value outside a type's range, which used to be a 400.

The same rule fixed longs above 2^53, which had been compared with doubles after rounding, and groups of `collapse`, where 9.99 could be two groups.
One case is refused instead. Documents without a value are shown as the largest long in one index and as infinity in another, so their
single group would come on two pages.

`MixedSortIT` pages through every pair of ten types, by `search_after`, point in time, scroll and `collapse`, and compares with one big page.

## Rounded extremes

A document without a `long` shows 2⁶³−1, which JavaScript sends back as 9223372036854776000. An `unsigned_long` or a `double` can hold exactly that, and its hit then came for ever.
Looking for the whole kind found two more. Only that one spelling was recognised, so a client that wrote `9.223372036854776E18` skipped the rest of the documents without a value.
So did any client that rounded the 2⁶⁴−1 of an `unsigned_long`.

| Option | Why not, or why |
|---|---|
| Refuse a sort that mixes `unsigned_long` with other types, as OpenSearch 3.5 does | It works today, and a `double` would still have the bug |
| Show no value as infinity or 2⁶⁴−1 when the types differ | Every first page would need all mappings compiled on its gatherer. Lucene cannot tell an unsigned 0 from no value in a descending sort. And OpenSearch shows 2⁶³−1 for a `long` beside a `double` |
| Show the three real values that collide as strings, in a form that no double is printed in | Chosen. It needs no mapping, changes no order, and leaves the common value alone |

One index alone shows them as numbers, as OpenSearch does, since nothing collides there. The price is that among mixed types a cursor which a client builds from such a source value means the extreme next to it.

## A point in time

Whether the types differ must be judged by the mappings that the shards keep, and the gatherer may no longer know those.

| Option | Why not, or why |
|---|---|
| Guess from today's mappings and `unmapped_type` | It was built first. Any guess changes with the mappings, and moves the page |
| Always read cursors exactly over several indices | A cursor from a `float`'s source would repeat its hit, unlike OpenSearch |
| Ask the shards | One more round of calls for each page |
| The home keeps the definitions that it opened with | Chosen. Each page calls the home anyway. They cost nothing until they are replaced, and then count against its room for scrolls |

If a mapping changes during the opening itself, the home cannot tell what each shard keeps. That point in time reads its cursors exactly for all its life, which is right for every hit's own values.
