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
